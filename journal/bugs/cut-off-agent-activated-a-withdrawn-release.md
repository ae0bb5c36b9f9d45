# A cut-off agent activated a withdrawn release

**Found by.** A model, as an independent tester.

**How it showed.** 33 s after `rollback v1` had exited with 0, an agent without hooks finished its download from a rack peer, and activated v2.

**Cause.** Such an agent needs no grant, and trusted its record for as long as it ran.

**Fix.** Without the trackers' leader, it switches only if most servers, or a quorum of the voters, have answered since that loss. It collects the answers during the download, and peers collect and relay those of the servers that it cannot reach; without that, `faults/combined` stalled.

**Still open.** A command needs only an origin and one server, so most servers can be cut off from it together. They then activate the withdrawn release. So does an agent that has yet to notice the loss of its stream.

**Rejected.** By test: accepting only a quorum of the voters, which closes the first case. `faults/site-link-cut` then did not finish within 70 s instead of 23 s. A site that cannot reach the origin's site cannot tell whether that has confirmed a rollback by itself, so it either risks one or stalls until the link returns.

**Cost.** A minority that is cut off keeps its release until the link returns, and so do the remaining servers while the trackers and most servers are down. With 48 servers and 50 MB, `faults/trackers-down` took 1.146 floors instead of 1.144, and `faults/site-link-cut` 1.140 instead of 1.139 (one run each, on a shared machine).

**Tests.** `TestOnlyAMinorityWithoutTheControllerIsIsolated`, `TestIsolatedServerWithoutHooksFollowsOnlyARollback`. `TestMajorityBehindAPartitionIsIsolated` is the expected failure.
