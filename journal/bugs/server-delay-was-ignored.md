# The delay that a server requested was ignored

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A hub's 429 with `RateLimit` got two requests a second for a minute, and so did a token endpoint's `Retry-After`.

**Cause.** Only `Retry-After` in seconds was read, and the error of a token request had no headers. Any delay above a minute failed, whatever `--timeout`.

**Fix.** `RateLimit` and a date are read too, also from a token endpoint and an object store. A delay is obeyed up to `--timeout`, and stops the other requests to that hub or registry.

**Cost.** None.

**Tests.** `TestDelayOfAHubOrATokenEndpointIsObeyed`, `TestParseRetryDelay`, `TestRetryPeriod`.
