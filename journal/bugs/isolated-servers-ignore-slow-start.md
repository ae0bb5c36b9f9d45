# Servers without any contact all activated an unproven release

**Found by.** A model, as a tester, with real processes.

**Symptom.** While the rack's switch was down for 25 s, 8 of 8 servers switched to a release whose hook had never succeeded.

**Cause.** A silent peer held no slot, so each server found itself first in the queue.

**Fix.** A server claims a slot, or records the failure of another, only if a tracker or half of its rack answers. After an isolation it awaits the answers of all peers again.

**Cost.** With hooks, a rollout pauses on a server that has lost every tracker and over half of its rack. A rollback to a proven release does not.

**Tests.** `TestIsolatedServersWaitForTheirRack`.

**Successors of deleted tests.** `TestNoGrantWithoutAMajority`, `TestActivationNeedsCatchUpVerificationAndAGrant`
