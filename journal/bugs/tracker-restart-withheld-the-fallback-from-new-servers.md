# A tracker restart withheld the fallback from new servers

**Found by.** A model, as an independent tester.

**How it showed.** Long after a loss of the trackers' disks, an ordinary restart during a plan made each new server wait without a release.

**Cause.** The fix for [new disks](../../docs/activation.md#new-and-restored-disks) derived the lost history from a flag that every restart of a majority sets.

**Fix.** The controller stores the highest position once, when it starts without the history.

**Cost and limits.** None known.

**Tests.** `TestNewServerGetsTheFallbackLongAfterTheTrackersLostTheirDisks`.
