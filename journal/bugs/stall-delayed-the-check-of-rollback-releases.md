# One stall delayed the check of rollback releases by 5 minutes

**Found by.** A model, by reading. It was not shown on separate processes.

**How it showed.** A server waits 200 times as long as its last check of its rollback releases took. If `SIGSTOP` or the disk stalled one check for 1.5 s, the server would count as a holder of a deleted release for up to 5 minutes.

**Cause.** One measured duration stood for the cost of a check.

**Fix.** The delay follows the shorter of the last two durations.

**Cost and limits.** A server with very many files checks once more after its start. Two stalled checks in a row still delay the next.

**Test.** `TestOneStalledCheckDoesNotDelayTheNextCheckOfClosedReleases`.
