# A lagging canary activated a discarded release

**Found by.** A model, by reading the code. Another, as a tester, showed it with real processes.

**Symptom.** A server on v1 was stopped while v2 was published, v3 was activated on it as a canary, and v4 was staged. On its return it activated v3, which it had never run, and waits for v2 failed.

**Cause.** Any history below the active release was taken for a restored one, which may lack the activation of the canary release.

**Fix.** The history stores the record position at which the server first caught up with it. A restore, a lost ledger or a symlink that contradicts the history clears that. Canary releases above it are selected only while they are staged.

**Rejected.** By reasoning: omitting absent servers when the next release is staged. One that reaches no tracker can still switch, and a slow server is not absent. Trusting every disk that was not restored at this start: a second restart would then hide the restore.

**Cost.** One field, and one write in the life of a disk. After a restore that the agent cannot detect, a former canary takes the active release. A server that missed its canary step and then loses its disk still gets the canary release.

**Tests.** `TestServerThatMissedItsCanaryStepTakesTheActiveRelease`; `TestRestoredFormerCanarySkipsTheOlderActiveRelease` for the opposite case.
