# An abandoned upload made a server ignore `retry-hook`

**Found by.** A model, as a tester, with real processes.

**Symptom.** A hook failed while the server held the provisional records of an upload. A later `retry-hook` replaced those, and had no effect.

**Cause.** The failure stored the position of the newest record, which was above that of the command.

**Fix.** It stores the highest position of the release, the last retry and the last `clear-halt`.

**Cost.** None.

**Tests.** `TestFailurePrecedesACommandThatReplacesProvisionalRecords`.

**Successors of deleted tests.** `TestRetryAppliesAlthoughItReplacesProvisionalRecords`
