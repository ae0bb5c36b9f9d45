# Other sites did not report pieces that the origin lacked

**Found by.** A model, by reading the scheduler.

**How it showed.** With `publish` stopped in mid-upload, servers in the origin's site said `no reachable peer holds the 66 missing pieces`. Those in another site said `waiting for its turn behind other transfers`, for which the manual's advice is to wait. No transfer was running.

**Cause.** A site with an origin tells the others only that it has a seed, and they assumed that a seed has every piece. An origin that receives an upload, or cannot repair itself, does not.

**Fix.** The site also tells each other site whether it lacks all that this one needs.

**Cost.** One optional field in `SiteUpdate`. An earlier scheduler omits it, and the old reason stays.

**Tests.** `TestEverySiteReportsAPieceThatTheOriginLacks` failed before the fix. `TestDownloadFromARemoteOriginReportsThatItIsQueued` covers the opposite case.
