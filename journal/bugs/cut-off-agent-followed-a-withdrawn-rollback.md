# An agent that was cut off followed a withdrawn rollback

**Found by.** A model, as an independent tester.

**How it showed.** It switched to v1 25 s after `rollback v3` had committed on the other side.

**Cause.** Isolation withholds every release except a rollback.

**Open.** The server runs v2, has `rollback v1`, and is then cut off. In one execution nothing follows, and it must leave v2, which it knows to be withdrawn. In the other, `rollback v3` follows.
It receives the same messages in both. Waiting leaves it on a withdrawn release in both, and switching in only the second, so it switches.

**A fix that was undone.** `fb99d4cf` made such a server wait. A model then showed on real processes that one partition during the reread of a rollback left three servers on the withdrawn release for as long as it lasted, where they had switched in 0.4 s.
That needs one fault, and this bug needs a second `rollback` too.

**Cost and limits.** It follows the second once the link returns.

**Tests.** Expected failure: `TestIsolatedServerFollowsNoRollbackThatMayBeWithdrawn`.
