# A repeated rollback left servers without a fallback

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The service could no longer load v2. After one `rollback v2`, four servers reverted to v3. After two in a row, all four stayed down.

**Cause.** The first rollback had withdrawn v3 before the position of the second, and no other release was a fallback.

**Fix.** The last release that the service has loaded is [always the last resort](retry-reverts-to-a-failed-rollback.md), unless the disk is restored or the controller has seen a later one succeed there. That also holds after a failed revert to a missed rollback.

**Failed attempt.** Accepting only the release of `current` left out the server whose hook the repetition had cancelled.

**Cost.** A server returns to a withdrawn release where its service would otherwise stay down, as it does after a single failed rollback.

**Tests.** `TestRepeatedRollbackKeepsTheFallbackOfARunningHook`, `TestFailedRevertToAMissedRollbackReturnsToTheLastGoodRelease`.
