# A token file on a hung mount stopped the webhook

**Found by.** A model, as an independent tester.

**How it showed.** The mount with the sender's `--webhook-token-file` hung. No event arrived, no other tracker took over, and nothing was logged.

**Cause.** The read of the token had no timeout, and an attempt counts as failed only once it returns.

**Fix.** A read fails the delivery after 10 s, which starts the takeover. Retries share the blocked read, since each would occupy a thread. So that tracker posts again only once the read returns.

**Tests.** `TestBlockedTokenReadFailsTheDelivery`.
