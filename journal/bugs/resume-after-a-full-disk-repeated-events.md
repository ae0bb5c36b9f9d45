# After a full disk, the resume command repeated the audit log

**Found by.** A model, as an independent tester.

**How it showed.** The follower exited after half a line. `jq` failed on that, and the manual's command appended every event again.

**Cause.** An empty `--after` counted as none.

**Fix.** A failed write removes its part of a line from a regular file, so the command resumes. An empty `--after` is refused, except where the output is an empty file, as in the command's first run. After a power loss that cuts a line, the operator must remove it.

**Tests.** `TestFullDiskLeavesNoIncompleteLine`, `TestEmptyAfterIsAcceptedOnlyForAnEmptyFile`.
