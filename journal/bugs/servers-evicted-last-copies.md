# Servers evicted the last copies while no origin could pin them

**Found by.** A model, as an independent tester, and a review of the fixes for its finds.

**How it showed.** Full servers evicted a rollback release that no origin had, while the origin's disk had failed, or while the origin was down and had yet to pin it. `rollback` to it was then refused for good.

**Cause.** A server evicted unless an origin had forbidden that, so every fault of the origin or its link permitted the loss. Four fixes had each added a case to the pins.

**Fix.** The server asks. It marks its copy as at risk, and evicts only if another node then reports a complete and unmarked one; a server rereads that first. Any later eviction there finds the first copy marked or deleted, so no order of evictions deletes all. Origins use the same exchange. The refill pins, their survey and their four special cases are deleted. The plain lease of a refill no longer lapses while an origin is silent.

**Cost.** One server of the fleet waits at `disk is full`, even for a rollback, until an origin has refilled the release or its agent restarts with a lower `--retain-releases`. A rollback without an origin and the last copy conflict there, and safety decides. Each eviction costs two requests to an origin, 3 s if that is silent, and one reread on another server if no origin has the release.

**Limits.** A release that the server's own `--retain-releases` expires at the pending switch, and for which no origin has asked, is evicted without a confirmation. A server with free space deletes it moments later, and waiting would stop every rollout on small disks without an origin. An origin [rereads its copy](servers-relied-on-a-rotted-origin.md) too. Agents of the previous version do not ask.

**Tests.** `TestOneServerKeepsTheLastCopyWhileTheOriginIsDown` and `TestOneServerKeepsTheLastCopyWhileTheDiskOfTheOriginHasFailed` run the sequences; on the earlier code, the first lost the copy. `TestFullServersNeedNoOriginToEvictWhatTheirSwitchExpires` and `TestFullServersEvictWhatTheOriginHoldsOrHasExpired` cover the exceptions. `TestConcurrentEvictionsLeaveOneCopy`, `TestEvictionReliesOnNoCopyThatIsDamagedMarkedOrSilent` and `TestRefillLeaseLapsesOnlyWhileEveryOriginAnswers` use real requests.
