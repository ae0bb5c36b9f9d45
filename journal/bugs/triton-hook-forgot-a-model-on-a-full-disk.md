# `reload-triton` forgot a model on a full disk

**Found by.** A model, as an independent tester.

**How it showed.** After a failed run that could not write its list, the rollback succeeded without a model that had been loaded before.

**Cause.** The failed run had unloaded that model, and nothing else recorded it.

**Fix.** A run without a list loads the other models again before it fails, so that Triton's index shows them to the next run.

**Rejected.** By reasoning: failing without the list, which would block every rollback on a full disk.

**Cost.** A run that is killed needs [marker files](killed-triton-hook-forgot-a-model.md).

**Tests.** `TestTritonHookKeepsAModelThatItCannotRecord`.
