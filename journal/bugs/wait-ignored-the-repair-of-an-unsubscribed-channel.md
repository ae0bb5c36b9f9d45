# `wait` ignored the damage and repair of an unsubscribed channel

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Two channels had one release, which was damaged, and the server unsubscribed from one of them. After the repair, `wait` for that channel still blocked. If the damage came after the unsubscription, `wait` exited with 0 during the repair.

**Cause.** The agent updated `current.incomplete` only for subscribed channels.

**Fix.** It also updates the mark of every other channel whose release is open. Only a damaged or missing piece sets such a mark, since the release may be closed before a pending check ends.

**Cost and limits.** Each pass of the reconciler visits every active channel in memory. The agent does not check a release that no subscribed channel has, so its mark stays even after a manual repair.

**Test.** `TestWaitFollowsTheDamageOfAReleaseThatAnUnsubscribedChannelShares`.
