# A rollback forwarded its reread through one origin only

**Found by.** A model, as an independent tester.

**How it showed.** A firewall admitted the operator to the second of two origins, and to no server. `rollback` committed a release whose only copy was damaged.

**Cause.** The command forwarded its request through the first origin that a tracker reaches.

**Fix.** It tries each origin in turn.

**Cost and limits.** Each origin that drops packets adds 5 s.

**Tests.** `TestRereadIsForwardedThroughAnyOrigin`.
