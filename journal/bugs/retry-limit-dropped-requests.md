# `retry-hook` dropped confirmed requests beyond 1,000

**Found by.** A model, by reading the journal; a unit test then reproduced it.

**How it showed.** After requests to 1,001 named servers, the next one removed the oldest from the record. A server that was down meanwhile never retried.

**Cause.** The record keeps 1,000 earlier requests, and the command dropped the others silently.

**Fix.** It drops only requests from before the active release, and is otherwise refused.

**Cost.** At that limit the operator must run `retry-hook` without names once.

**Tests.** `TestRetryDropsNoRequestForTheCurrentRelease`.
