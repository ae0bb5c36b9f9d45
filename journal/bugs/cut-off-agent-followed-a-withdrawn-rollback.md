# An agent that was cut off followed a withdrawn rollback

**Found by.** A model, as an independent tester.

**How it showed.** It switched to v1 25 s after `rollback v3` had committed on the other side.

**Cause.** Isolation withheld every release except a rollback.

**Fix.** It withholds every switch that needs no grant. The server runs v2, has `rollback v1`, and is then cut off. It receives the same messages whether or not `rollback v3` follows, so it cannot both leave v2 and avoid a withdrawn release.
A late switch is a delay, which P5 permits, and a switch to a withdrawn release breaks P4. Servers with hooks and restarted ones already waited.

**Cost.** A server without hooks that is cut off between the commit of a rollback and its switch keeps the withdrawn release until the link returns. That interval is its reread or download. Servers that only lose the trackers still follow the rollback once most servers answer.

**Tests.** `TestIsolatedServerFollowsNoRollbackThatMayBeWithdrawn`. It replaces `TestIsolatedServerWithoutHooksFollowsOnlyARollback`, which required the switch.
With real processes, a server that received a rollback from its one reachable peer of four switched at once before the fix. After it, it waited, and switched within a second of the others' return.
