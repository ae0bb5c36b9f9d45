# A running tracker loaded the identity of another role

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A viewer's `identity.pem` was copied to the trackers, which presented it, so that every command failed.

**Cause.** The role was checked only after `BindNodeName`, which a tracker never calls.

**Fix.** No process reloads an identity of another role.

**Cost.** None.

**Tests.** `TestRunningProcessIgnoresAnIdentityOfAnotherRole`.
