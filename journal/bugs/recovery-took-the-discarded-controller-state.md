# A recovery took the discarded side's controller state

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The selected side's halt ended, since its failed server had been removed.

**Cause.** A new cluster started from the highest version of any history.

**Fix.** A member whose state belongs to a discarded epoch contributes it with the lowest version. After a recovery, the leader awaits the contribution of every member that answers: without that, 5 of 7 runs still failed.

**Cost and limits.** Two histories within one epoch are not told apart. A failure that only the discarded side knew counts again only if its server reports it.

**Tests.** `TestControllerStartsFromAStateOfTheSelectedHistory`.
