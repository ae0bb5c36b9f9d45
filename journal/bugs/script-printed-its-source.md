# The deployment script printed the credentials of its source

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** Its output had the password and the signature of an `https://` source.

**Cause.** It echoed each command.

**Fix.** It omits the source.

**Cost.** None.

**Tests.** `TestDeploymentScriptPrintsNoSource`.
