# A rollback kept an outdated list of the needed variants

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `rollback` was refused for the variant of a server that had just crashed, and succeeded when repeated. If a server returned during the reread, it committed without a holder of that server's variant.

**Cause.** [An earlier fix](rollback-took-one-tracker-for-all.md) listed the needed variants once for the whole command.

**Fix.** The command lists them again after each reread, and before it refuses for one variant. It keeps the list only across conflicts with other commands.

**Cost.** One more snapshot for a release with variants. A silent tracker delays that by 3 s if all servers of a variant are down.

**Tests.** `TestRollbackNeedsNoVariantOfAServerThatHasJustCrashed`, `TestRollbackNeedsTheVariantOfAServerThatReturnsDuringItsReread`.
The first failed on a machine that was suspended for 3 s at a time: that resets the tracker's uptime, so the crashed server was not yet absent, and the refusal was correct.
It now repeats the crash only after such a reset.
