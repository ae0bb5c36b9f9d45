# A cut-off agent activated a withdrawn release

**Found by.** A model, as an independent tester.

**How it showed.** 33 s after `rollback v1` had exited with 0, an agent without hooks finished its download from a rack peer, and activated v2.

**Cause.** Such an agent needs no grant, and trusted its record for as long as it ran.

**Fix.** Without the trackers' leader, it switches only if most servers, or a quorum of the voters, have answered since that loss. It collects the answers during the download, and peers collect and relay those of the servers that it cannot reach; without that, `faults/combined` stalled.

**Second fix.** A command needs only an origin and one server, so most servers could be cut off from it together, and activated v2 as well. Most servers now suffice only while at least half of the trackers answer or refuse connections. Otherwise it takes a quorum of the voters.

**Failed.** Requiring that quorum always: `faults/site-link-cut` did not finish within 70 s instead of 23 s. Peers now also collect the origins' answers for those that cannot reach them.

**Cost.** Servers that are cut off from the trackers and an origin keep their release until the link returns, even if they are most of the fleet. So do they if those hosts lose power, which looks the same. That breaks P6 until a tracker returns, unless every server answers, and has the expected failure `TestServersFinishAfterAPowerLossOfTheTrackerAndTheOrigin`. Its inputs are those of the first case of `TestMajorityBehindAPartitionIsIsolated`, so only one can pass, and the order of releases wins.
With 48 servers and 50 MB, the first fix made `faults/trackers-down` take 1.146 floors instead of 1.144, and `faults/site-link-cut` 1.140 instead of 1.139 (one run each, on a shared machine).

**Third fix.** An open stream counted as an answer, although it outlasts a partition by 5 s or more, and a suspended tracker for ever. Once its release is verified, the agent now asks every tracker that has a leader, which answers after a Raft read.
A rollback that exited before the end of the download therefore precedes the switch. Without an answer in 5 s, those trackers count as silent, and the peers decide.
Closing the stream instead was rejected on paper: the handshakes would prolong the overload that delays the answer.

**Cost of the third fix.** Each switch without a grant takes one round trip to a tracker and one within the group. While the trackers are suspended, it takes 5 s more and a quorum of the voters. A tracker of an earlier version cannot answer, so its open stream still counts.

**Fourth fix.** Without the leader, the peers' answers counted for a minute, which hid a second partition. While most trackers are silent, they must now follow the verification of the release too, and [be recent](old-answers-of-peers-confirmed-a-switch.md).

**Cost of the fourth fix.** Such a server collects a quorum after its download. With 18 servers on the `quick` profile, the last server of `faults/site-link-cut` took 11.5 s instead of 9.2 s, and that of `faults/combined` 13.3 s instead of 10.0 s (one run each, on a shared machine). With 480 servers, the former takes [about 3 s longer](../../docs/benchmarks.md#the-main-job) than at `57610f4`.

**Still open.** A rollback that commits between the answer and the switch is concurrent with it, and the server follows it on the next contact.
There is also a [firewall that rejects connections](../witnesses.md#what-no-system-can-do), which looks like killed trackers.

**Tests.** `TestServerWithoutTheLeaderNoticesASecondPartition`, `TestPeersConfirmASwitchAfterItsDownloadIfTheLeaderIsSilent`, `TestServerThatHasYetToNoticeAPartitionIsIsolated`, `TestServerWithAnOpenStreamActivatesNoReleaseThatWasWithdrawnBehindAPartition`, `TestServerFinishesWhileTheTrackerIsSuspended`, `TestOnlyAMinorityWithoutTheControllerIsIsolated`, `TestIsolatedServerWithoutHooksFollowsOnlyARollback`, `TestMajorityBehindAPartitionIsIsolated`, `TestOnlyMembersThatNeitherAnswerNorRefuseAreSilent`.
