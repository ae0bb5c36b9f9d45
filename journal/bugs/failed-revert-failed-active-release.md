# A canary's failed revert failed the active release

**Found by.** A model, by reading the code. An existing test showed it with real processes.

**Symptom.** A canary of v2 failed, and so did the hook of its revert. A wait for v1 ended as `activation_failed`, which tells a script to roll v1 back.

**Cause.** The result of the revert counted as that of v1, although v2 may have broken the server.

**Fix.** The server counts like any other canary of a later release: the wait ends as `failed` once the others are done, also after `clear-halt`, which the first fix missed. `status` still shows the condition `failed`.

**Cost.** None.

**Tests.** `TestFailedRevertFailsTheWaitForTheActiveRelease`.
