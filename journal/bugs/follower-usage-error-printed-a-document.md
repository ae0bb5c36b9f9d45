# A usage error of an event follower printed a document

**Found by.** A model, as an independent tester.

**How it showed.** With `--follow=true`, `RACKSWARM_FOLLOW` or a configuration file, `events --json` appended a result document to the audit log.

**Cause.** Only the bare flag was recognized in refused arguments.

**Fix.** `--follow` is resolved as `--json` is.

**Cost and limits.** None.

**Tests.** `TestUsageErrorOfAnEventFollowerPrintsNoDocument`.
