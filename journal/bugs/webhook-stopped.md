# The webhook stopped

**Found by.** Models, as independent testers.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| Every retry used one stalled HTTP/2 connection. | A timeout ends only the stream. | Each request has its own connection. Pings would miss a proxy that answers them but stalls its streams. | A handshake for each event |
| A replaced token was never sent. | The file was read once. | A regular file is read for each request. The first fix reread a pipe too, which stopped the tracker (`TestWebhookTokenFromAPipeIsReadOnce`). | None |
| The sender could not reach the URL, and no other member posted. | The sender was selected by address alone. | A member whose deliveries have failed for 10 s no longer claims the role, but keeps trying. | More duplicates when a receiver returns after an outage |
| A sender that could not dial the other trackers posted only commands. | It copies events over connections that it dials. | It does not claim the role while it reaches no leader or no majority. | Duplicates meanwhile |

**Tests.** `TestMemberThatCannotCopyNewEventsLeavesTheWebhookToAnother`, `TestWebhookRetriesOnANewConnectionWithTheCurrentToken` and `TestAnotherTrackerPostsWhileTheSenderCannotReachTheWebhook`.
