# One outdated canary made emptied trackers roll back a good plan

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A canary was powered off with a copy of another canary's failure, which a retry then ended. The release was deployed, and the trackers lost their disks. The outdated canary reported first, and the plan rolled back.

**Cause.** The plan inherited the restored failure, and a rollback is final. The newer copies, which end that failure, arrived seconds later.

**Fix.** In the trackers' first minute, a restored failure that had not halted the plan only suspends one that would roll back.

**Cost and limits.** Such a rollback starts up to a minute later. It still starts if no server with a newer copy reports within that minute.

**Test.** `TestOutdatedCanaryThatReportsFirstRollsNoPlanBack`.
