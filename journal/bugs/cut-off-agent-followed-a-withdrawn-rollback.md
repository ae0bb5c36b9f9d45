# An agent that was cut off followed a withdrawn rollback

**Found by.** A model, as an independent tester.

**How it showed.** It switched to v1 25 s after `rollback v3` had committed on the other side.

**Cause.** Isolation withholds every release except a rollback.

**Open.** The server runs v2, has `rollback v1`, and is then cut off. In one execution nothing follows, and it must leave v2, which it knows to be withdrawn. In the other, `rollback v3` follows.
It receives the same messages in both. Waiting leaves it on a withdrawn release in both, and switching in only the second, so it switches.

**Cost and limits.** It follows the second once the link returns.

**Tests.** Expected failure: `TestIsolatedServerFollowsNoRollbackThatMayBeWithdrawn`.
