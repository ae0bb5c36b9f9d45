# A late manifest or body was never read

**Found by.** A model, as an independent tester.

**How it showed.** `publish` never succeeded from a registry that sent its manifest after 33 s, or a store that sent each body after 12 s.

**Cause.** Each attempt had the same timeout.

**Fix.** Both timeouts double after a stall.

**Cost and limits.** A source that hangs repeatedly is retried less often.

**Tests.** `TestDocumentAfterDocumentTimeoutIsFetched`, `TestBodyAfterBodyTimeoutIsRead`.
