# A rollback to a rotted sole copy exited with 0

**Found by.** A model, by reading, and then on separate processes.

**How it showed.** Only an origin held the release, and one of its bits had flipped. `rollback` exited with 0, and no server could finish the download.

**Cause.** The check after the commit accepted a holder that had yet to reread its copy.

**Fix.** Unless an origin and another node hold the release, the command waits until one holder has reread it, as each does anyway. It then fails with the outcome `unknown` if no intact copy is left, and says what to do.

**Faults of the first fix.** A model found three, as a tester. A repetition of the command exited with 0, since a rollback to the active or staged release checked no holder; it now does after its commit. A holder that retried a read error, as after rot on Btrfs, counted as finished. And any server that had not applied the record, even one without the release, turned the failure into a warning.

**Second fix.** The record was still committed, which left the channel with a target that no server could reach. A sole holder now rereads before the commit, and the command is refused if a piece is then held nowhere. That needed a server to remember the damage of a release that is not open. After a reread of over 12 s, the command is also refused if the channel has changed, so that it replaces no fix that was published meanwhile.

**Cost and limits.** A rollback to a sole copy starts one read of the release later. Several servers' copies are reread only after the commit: a loss needs the same piece to rot in all, and a second read would double the time of an ordinary rollback. `--skip-rehash` omits both checks.

**Tests.** `TestRollbackToARottedSoleCopyIsRefused` failed before. `TestRollbackToRottedCopiesOfServersIsRefused` ([since](rollback-committed-an-unheld-release.md) stricter), `TestRollbackAwaitsTheRereadOfAHolderThatRetriesAReadError`, `TestLaggingServerWithoutTheReleaseIsNoPossibleHolder`.
