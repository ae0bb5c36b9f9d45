# A late manifest or listing failed before `--timeout`

**Found by.** A model, as an independent tester.

**How it showed.** A response after 65 s failed after 91 s, despite `--timeout 300s`.

**Cause.** The expiry of an attempt was no stall, so the limit for outages ended the retries. The test's callback had marked it as one.

**Fix.** `fetchDocument` marks its own expiry as a stall.

**Regression.** Without `--timeout`, attempts of 30, 60 and 120 s held `publish` for 211 s, where the manual states 2 minutes. A later tester found that. The attempts now share that time (`TestSilentDocumentFailsAtStallTimeoutWithoutADeadline`). Attempts of 30, 60 and 30 s read no response that takes 70 s, so the second has all of the remaining 90 s (`TestLateDocumentGetsTheRestOfStallTimeoutWithoutADeadline`). That costs the third attempt: without `--timeout`, a registry that never answers the requests of the first 40 s fails `publish`, as another tester saw.

**Tests.** `TestDocumentAfterDocumentTimeoutIsFetched`.
