# A rollback to a rotted sole copy exited with 0

**Found by.** A model, by reading, and then on separate processes.

**How it showed.** Only an origin held the release, and one of its bits had flipped. `rollback` exited with 0, and no server could finish the download.

**Cause.** The check after the commit accepted a holder that had yet to reread its copy.

**Fix.** Unless an origin and another node hold the release, the command waits until one holder has reread it, as each does anyway. It then fails with the outcome `unknown` if no intact copy is left, and says what to do.

**Faults of the first fix.** A model found three, as a tester. A repetition of the command exited with 0, since a rollback to the active or staged release checked no holder; it now does after its commit. A holder that retried a read error, as after rot on Btrfs, counted as finished. And any server that had not applied the record, even one without the release, turned the failure into a warning.

**Other options.** A reread before the commit would allow a refusal. It would delay the rollout by a whole read, and let the rollback replace a fix that was published meanwhile.

**Cost and limits.** Without `--wait`, such a command returns one read of the release later. `--skip-rehash` omits the read, and so this check. The record stays committed, so the servers keep what they run until the next command.

**Tests.** `TestRollbackToARottedSoleCopyFails`, `TestRollbackAwaitsTheRereadOfAHolderThatRetriesAReadError`, `TestLaggingServerWithoutTheReleaseIsNoPossibleHolder`. `TestRollbackToARottedSoleCopyIsRefused` is an expected failure, since the command still commits.
