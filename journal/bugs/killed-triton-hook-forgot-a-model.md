# A killed `reload-triton` forgot a model on a full disk

**Found by.** A model, as an independent tester.

**How it showed.** `--hook-timeout` ended the hook, and the rollback succeeded without a model that had been loaded.

**Cause.** Without space for its list, the hook relied on an `EXIT` trap, which no signal runs.

**Fix.** It creates an empty file for each model before it unloads any.

**Cost and limits.** The hook needs `rm`. Without a free inode either, only the trap remains.

**Tests.** `TestKilledTritonHookKeepsAModelOnAFullDisk`.
