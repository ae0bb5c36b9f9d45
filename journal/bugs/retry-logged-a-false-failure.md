# Every `retry-hook` logged a false `server_failed`

**Found by.** A model, as an independent tester.

**How it showed.** A successful retry added a `server_failed`. A failed one had the output of the attempt before it.

**Cause.** The ID of the event follows the position of the attempt. The grant of a retry advances that and keeps the earlier cause, so it was logged under the ID of the retry's own failure.

**Fix.** A running retry has no event, unless its server is lost.

**Limits.** A retry whose grant is revoked before it starts, as by a `pause`, still repeats the earlier failure once (by reading).

**Test.** `TestOnlyAFailedRetryIsAnotherFailure`.
