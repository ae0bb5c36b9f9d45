# `reload-triton` requires a step of an older release

**Found by.** A model, testing the unchanged hook against a mock of Triton.

**How it showed.** Three releases each shipped three encoders, and used another one. The rollback to the first failed for lack of memory for an unused encoder.

**Cause.** The hook loads a former step by name, since clients may call it. Its next run finds a loaded model that is no step, and requires it.

**Fix.** Open. Unload the unused model, or omit it from the release. Rejected on paper: keeping former steps optional for good would hide the failure of one that clients do call.

**Test.** `TestTritonHookRequiresNoStepOfAnOlderRelease`, an expected failure.
