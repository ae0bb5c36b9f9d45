# Exit code 0 came without the JSON document

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** With stdout on a full volume, `publish --json --wait` exited with 0 and an empty file.

**Cause.** A command that changes something only warned of any failed write.

**Fix.** With `--json`, it finishes its work, and then exits with 1 and names its outcome on stderr. Text output still only warns.

**Cost.** A script repeats a command that has succeeded, which is safe.

**Tests.** `TestFailedOutputDoesNotFailACommittedCommand`.
