# A rollback to a rotted sole copy exited with 0

**Found by.** A model, by reading, and then on separate processes.

**How it showed.** Only an origin held the release, and one of its bits had flipped. `rollback` exited with 0, and no server could finish the download.

**Cause.** The check after the commit accepted a holder that had yet to reread its copy.

**Fix.** Unless an origin and another node hold the release, the command waits until one holder has reread it, as each does anyway. It then fails with the outcome `unknown` if no intact copy is left, and says what to do.

**Other options.** A reread before the commit would allow a refusal. It would delay the rollout by a whole read, and let the rollback replace a fix that was published meanwhile.

**Cost and limits.** Without `--wait`, such a command returns one read of the release later. The record stays committed, so the servers keep what they run until the next command.

**Test.** `TestRollbackToARottedSoleCopyFails`.
