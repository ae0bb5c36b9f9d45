# A cordoned server that misses over 32 rollbacks keeps a withdrawn release (open)

**Found by.** A model, by reading the limit of [`reselections`](second-rollback-hid-the-first-from-a-cordoned-server.md).

**How it shows.** A stopped, cordoned server on v2 misses `rollback v1`, and then over 32 rollbacks to ever newer releases. It returns, and keeps v2 until `uncordon`.

**Cause.** The cordon forbids the later rollbacks, and the record has dropped the first.

**Why it stays.** Each such rollback can be the only one that concerns some stopped server, so no bounded list has them all.

**Attempt.** Dropping the newest entries instead of the oldest passes the test below, and only moves the loss. Of 40 servers that each stopped before another of 40 rollbacks, five then missed theirs, and those were among the most recent. Now the seven oldest do. It was undone.

These options were considered on paper:

| Option | Why not |
|---|---|
| A higher limit | Released nodes refuse a record with more than 32. |
| Follow the oldest remaining rollback | It activates a newer release under the cordon. |
| Refuse the rollback that exceeds the limit | A stopped server then blocks the fleet's rollback. |
| Drop only rollbacks that concern no known server | The trackers can lose a stopped server's report, and a command may commit without a snapshot. It only moves the limit. |

**Test.** `TestCordonedServerFollowsARollbackBeyondTheReselectionLimit`, an expected failure.
