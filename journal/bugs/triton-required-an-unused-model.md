# `reload-triton` failed for good on a model that only a failed release had used

**Found by.** A model, testing the unchanged binary as separate processes, against a mock of Triton.

**How it showed.** v1 held an unused model that cannot load. The ensemble of v2 used it, and failed. The rollback to v1, `retry-hook` and a good v3 then all ended as `activation_failed`.

**Cause.** The hook counted a model that had failed to load as loaded, and listed it as pending until a run succeeded.

**Fix.** Only models that were loaded before a run are required. One that has failed to load gets a single attempt, whose failure is ignored, and none if a failed run has listed the loaded models. A tester then failed a good release that only switched its ensemble to another step, on a GPU with room for one. So a former step, and a model that a failed run has loaded, also get only that attempt. A failed run then forgot the former steps that it had unloaded, so the list now names them as optional. The list keeps its disk block between runs.

**Cost and limits.** Tested only against mocks. If the list could not be written, a retry can succeed without a model that the hook's arguments do not name.

**Tests.** `TestTritonHookReloadsAFormerStepAfterAFailedRun`, `TestTritonHookRequiresNoModelThatOnlyAFailedReleaseUsed` and `TestTritonHookRequiresNoStepThatTheReleaseDoesNotUse` failed before the fix.
