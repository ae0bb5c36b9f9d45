# A new origin was ready while the only holder had yet to check its copy

**Found by.** A model, as an independent tester.

**How it showed.** A server restarted just before an emptied origin, and had to hash v1 for lack of an index, or was slow to read its manifest. `/readyz` succeeded without v1. Once the server was retired, `rollback v1` was refused.

**Cause.** The server reported a copy that it had yet to open or hash like a damaged one. Before it has loaded its manifests, it does not listen at all.

**Fix.** `Holding.is_unchecked` marks such a copy, and the origin waits for the result. Older nodes neither send nor read the field.

A server that does not answer, since it is down or still loads its manifests, delays readiness if its last report to the trackers has the release.

**Cost and limits.** Such a server, or one whose disk hangs during the check, keeps the origin unready until it answers or `remove-node`, and `/readyz` names it. That needs a retained release without any other holder. A silent server of which no tracker has a report is not awaited, since a large fleet always has one that is down.

**Tests.** `TestInventoryFollowsTheFilesOfAClosedRelease` covers the mark, and `TestNewOriginWaitsForAServerThatIsLoadingItsManifests` the silent server.
