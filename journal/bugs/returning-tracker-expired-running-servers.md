# A returning or removed tracker expired running servers

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After a partition of one tracker, a plan passed its canary step while that canary's hook still ran. The failing release reached all 78 other servers.

**Cause.** Every tracker expired names by its own sessions, and counted its time in a minority. The leader took one pass without a name for a clean exit.

**Fix.** Only the leader expires names, counts from its election, and includes the reports of other members. A tombstone stores its cause. The leader keeps an expired server listed while it reports, and for a minute afterwards.

**Cost and limits.** An election restarts `--expire-after`. A compaction keeps 8 of a shard's tombstones, so it runs about twice as often.

**Tests.** `TestFollowerAndFormerMemberExpireNoNode`, `TestLeaderExpiresNoServerThatAFollowerReaches`, `TestExpiryDoesNotShortenTheSilenceOfAServer`, `TestShortOutageOfAnExpiredServerFailsNoPlan`, `TestCauseOfARemovalOutlastsTheNextRemovals`.
