# Servers that had expired before a plan stalled it

**Found by.** A model, as an independent tester.

**How it showed.** With `--expire-after 10s`, a plan that began 15 s after two expiries waited for those servers until `clear-halt`.

**Cause.** The leader lists an expired server for a minute, and gave it an entry in the new rollout.

**Fix.** The leader notes the record at which a name left. A later rollout omits that server.

**Cost and limits.** None.

**Test.** `TestServersThatExpiredBeforeAPlanDoNotDelayIt`.
