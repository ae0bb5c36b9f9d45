# A new origin was ready while the only holder had yet to check its copy

**Found by.** A model, as an independent tester.

**How it showed.** A server restarted just before an emptied origin, and had to hash v1 for lack of an index, or was slow to read its manifest. `/readyz` succeeded without v1. Once the server was retired, `rollback v1` was refused.

**Cause.** The server reported a copy that it had yet to open or hash like a damaged one. Before it has loaded its manifests, it does not listen at all.

**Fix.** `Holding.is_unchecked` marks such a copy, and the origin waits for the result. Older nodes neither send nor read the field.

**Cost and limits.** The slow manifest is **open**: the origin cannot tell that server from one that is down, and a large fleet always has one. It needs a listener that answers before the store is open, which was not attempted. A server whose disk hangs during the check keeps the origin unready, and `/readyz` names it.

**Tests.** `TestInventoryFollowsTheFilesOfAClosedRelease` covers the mark, and fails without it. Only the tester's script ran the origin's wait. `TestNewOriginWaitsForAServerThatIsLoadingItsManifests` is an expected failure.
