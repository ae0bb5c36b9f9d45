# The eviction of idle handshakes closed the clients that it admitted

**Found by.** A model, in one run of the tests on two busy cores.

**How it showed.** In `TestHandshakeLimitDelaysFurtherClients`, the client that connected just after the eviction got EOF in its handshake.

**Cause.** The eviction closed sockets while it iterated over their set. Each closed socket freed a slot, and the iteration could visit the client that took it.

**Fix.** It copies the set first.

**Cost and limits.** A copy of at most 1,024 entries for each eviction.

**Tests.** `TestEvictionSparesTheClientsThatItAdmits` failed before the fix.
