# A revoked retry repeated its earlier `server_failed`

**Found by.** A model, by reading.

**How it showed.** In a unit test only: a server was cordoned after the grant of its retry, and its first failure got a second event.

**Cause.** The entry kept the earlier cause with the position of the retry, exactly as after a failed retry.

**Fix.** The entry stores the position of a revoked retry, until the server reports a failure of it. A leader without that field repeats the event as before.

**Test.** `TestRevokedRetryIsAFailureOnlyIfItsHookFails`.
