# `deploy --dry-run` accepted an unknown release

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** Without a source, it exited with 0 for a name that `deploy` refuses.

**Cause.** It returned before any lookup of the name.

**Fix.** It applies the check of the real command.

**Cost.** None.

**Tests.** `TestDryRunOfDeployRefusesWhatDeployRefuses`.
