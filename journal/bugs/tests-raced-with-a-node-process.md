# Tests raced with the start or the background work of a node

**Found by.** A model, which read the process-level tests, and ran them on builds with injected delays.

**How it showed, cause and fix.** The product behaved as documented in each order. The tests now establish the order that they need.

| Test | Injected delay that failed it | Cause | Fix |
|---|---|---|---|
| `TestFleetWithoutServersAcceptsCommands`, `TestMembersAreAddedAndRemoved`, `TestNodesFollowTheGroupWithoutARestart`, `TestTrackerThatOnlyTheOperatorReachesIsNotAdded` | 2.8 s at each node's start; for the last, also 0.5 s in each write | A discovery waits 2 s for a tracker that does not listen yet. | `startTrackers` waits for `tracker started`. |
| `TestRecordOnTheSoleTrackerAloneHasAnUnknownOutcome` | 2.8 s at each node's start | `rollback` found no reachable holder. | It waits until the server is reachable. |
| `TestTrackerOutsideTheGroupFormsNoSecondOne` | 1.2 s before each step, or 3 s before one server connects | The new tracker had not adopted the history, so the refusal had another reason. | The member is killed first, and the test waits for the adoption. |
| `TestCommandThatReachesNoServerCausesNoFork` | 0.5 s before a tracker closes a session | The trackers still took the killed nodes for reachable, and committed the record. | It waits until they reach no node. |
| `TestRestartedAgentReadsNoUnchangedFileIfRehashIsSkipped` | 1.5 s before an agent has caught up | Until then the agent has no retention policy, so it copied the file instead of linking it. | It waits for `caught up`. |
| `TestRackCapIsLiftedMidRollout` | 0.3 s in each write, message and reconciliation of one server (2 of 6 runs) | That server applied `limit` 2 s late, and the other received twice the allowed bytes. By reading, the late one was the scheduler. | It waits until every server has applied the cap; 40 of 40 runs then passed. |
| `TestRecoverySelectsOneHistoryAfterTrackersAreRebuilt` | 0.5 s in each write and message of one server | That server already ran the selected release, and still reported two histories. | It waits until every server has applied the newest record. |

These were changed without a failing run:

- `TestTrackerThatOnlyTheOperatorReachesIsNotAdded` replaced the hosts file while a starting tracker mounted it. That tracker now starts afterwards.
- `TestAgentFollowsARollbackAfterItsRecordsWereRemoved` deleted a directory in which the agent may create a file. It now renames it away.
- `TestRollbackWorksOnAFullTrackerDisk` unmounted a directory in which the tracker retries a write. It now detaches the mount.
- `TestBrowserShowsDeadTrackersBeforeFirstCommand` loaded the dashboard without waiting for the tracker.
- Three end-to-end tests read a line of a node's queued log. They now wait for it.
- `TestRolloutContinuesWhileTheFleetIsUpgraded` split a capped download into waits of 75 s and 61 s, each with a timeout of 90 s. A faster upgrade lengthens the first, so the split is now at three fifths instead of two thirds.

**Cost and limits.** No asserted value or timeout has changed.
