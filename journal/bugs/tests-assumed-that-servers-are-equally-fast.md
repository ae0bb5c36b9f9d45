# Tests assumed an order between independent processes

**Found by.** A model, which read the end-to-end tests, and ran them on builds with injected delays.

**How it showed.** Each test below failed with its delay. None is known to have failed without one.

**Cause and fix.** The product's answers were correct in each order. The tests now establish the order that they need.

| Test | Injected delay | Cause | Fix |
|---|---|---|---|
| `TestRollbackNeedsAHolderThatServesTheChannel` | 1.2 s before each step of the test | The new server downloaded v1 before the origin stopped, so it was a holder. | The origin stops before that server starts. |
| `TestCordonedServerWithoutItsStateFollowsARollback` | 0.7 s in each reconciliation of the second server | `waitForRelease` matched the log line of the first activation of v1. | It matches only the last activation. |
| `TestFixOnUnfinishedDeltaKeepsItsBase`, `TestPartialFixOnUnfinishedDeltaInheritsItsBase` | 0.25 s in each write and reconciliation of one server | The cap ended before that server had applied the fix, so it completed the replaced release from plain pieces. | `removeCap` waits until every server has applied the newest record. |
| `TestDeadServerStaysInItsChannelAfterTrackerIsReplaced` | 0.3 s in each write and report of one server | That server had no confirmed record when the tracker lost its disk, so the new tracker lacked a majority of witnesses. | The test waits until every server has applied the newest record. |
| `TestOriginRecoversFromDeletedPieceStore` | The same, in one run | The deletion of the running origin's piece store failed with ENOTEMPTY. | The test repeats the deletion until it succeeds. |
| `TestOldDiskActivatesNothingBeforeItCatchesUp` | 9 s between the starts of the tracker and the origin | The server caught up before it had downloaded v2. Its history was complete, so it restored `current` to v1 meanwhile, as designed. | It permits that, but only after the log line of the catch-up. `TestRestoredDiskActivatesNothingBeforeItCatchesUp` has a restored copy, with which the server must wait for v2. |
| `TestRollbackIsRefusedWhileItsOnlyHolderIsUnreachable` | 0.6 s in each reconciliation | The server still held v1, so the rollback succeeded. | The test waits until the server has deleted v1. |
| `TestFailuresInTwoRacksHaltTheFleet` | 0.6 s in each write and call of one server | A server reports a failure at once, but announces it only after it has saved its history. The new server switched in between. | The test waits until the tracker lists both failures. |

Four such assumptions were removed without a failing run:

- `Process.SendSignal` returned up to 11 ms before SIGSTOP had stopped every thread. It now waits for that.
- `TestSourceIsNotReleasedWithoutACopy` needed a command to end within an upload of 4 s. It now suspends the publisher meanwhile.
- `TestPublishReplacesADamagedPieceThatOnlyTheOriginHolds` and `TestStagedBaseLostMidRolloutFallsBackToActiveRelease` read a line of an asynchronous log. They now wait for it.

`TestHookOfAKilledAgentDoesNotRunBesideItsRepetition` passed, but leaked a polling shell whenever its cleanup deleted the gate file first. It now waits for that shell's exit.

**Cost and limits.** The product and the limits are unchanged.
`TestStagedBaseLostMidRolloutFallsBackToActiveRelease` exceeded its limit of 0.57 once, with 0.63, while functions of the nodes stalled at random for up to 0.3 s. A [late delta map](tests-raced-with-an-upload-or-a-delta-map.md) has that effect. Without injected delays, 168 runs on a loaded machine stayed below 0.56, so the limit stays.
