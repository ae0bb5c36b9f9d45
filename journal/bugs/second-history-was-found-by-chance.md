# A cut-off site followed a recovery only after minutes

**Found by.** Two tests of recovery, each of which timed out once after 90 s: in CI under the race detector, and on a loaded machine.

**Cause.** A node that has a tracker gossips every two minutes on average. If each side has its own tracker, nothing else need connect them, either to report the second history or to deliver the recovery.

**Fix.** A node that knows of a second history gossips every 4 s, as it does without a tracker. The first contact can still take minutes, as the manual says, so the tests start the returning site's nodes before its tracker.

**Cost.** One exchange per 4 s for each such node, until the recovery.

**Tests.** `TestRecoveryRollsNoServerToAFailedRelease`, `TestDiscardedReleasesDisplaceNoRollbackRelease`. Without the fix they fail only by chance.
