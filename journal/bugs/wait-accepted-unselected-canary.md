# `--wait` counted a canary that the record no longer selected

**Found by.** A model, as a tester, with real processes.

**Symptom.** A canary of v2 moved to another rack, or was removed and returned. A wait for v1 then exited 0, while that server ran v2.

**Cause.** A server that the command's record did not select was taken to have become a canary during the wait.

**Fix.** That needs evidence: its release follows the command, or a later record selects it.

**Cost.** None.

**Tests.** `TestWaitFailsWhileAnUnselectedServerRunsALaterRelease`.
