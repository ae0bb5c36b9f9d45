# Tolerated failures halted a fallback that a recovery had moved

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** v1 had succeeded with two tolerated failures in one rack. After a recovery during the plan of v2, a new server of that rack got no release.

**Cause.** The rollout of the moved fallback inherited the failures, but not the success and the limit of failures.

**Fix.** It takes both from the rollout at its earlier position, as a moved active release takes its success.

**Test.** `TestMovedFallbackKeepsItsFailuresTolerated`.
