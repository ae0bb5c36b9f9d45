# `publish` of a staged release counted copies before their reread

**Found by.** A model, by reading.

**How it showed.** v1 was staged, and a bit of a second origin's copy flipped. `publish --name v1 --copies 3` then activated it, and exited with 0 while that copy was still damaged. On separate processes this took an origin that applies records late: a patched one that slept 0.7 s showed it in three of three runs.

**Cause.** A copy counted once its node had applied the record at the release's position. A promoted release keeps the position of its staging, so reports from before the command qualified.

**Fix.** For a promotion, the node must have applied the command's own record, which starts its reread.

**Cost and limits.** None beyond the reread that the command usually awaited. A canary that already runs the release counts without another read; its scrub covers it.

**Tests.** `TestCopiesWaitOfAPromotionIgnoresReportsFromBeforeItsRecord` fails without the fix. `TestOriginCountsAsACopyOnlyAfterItsReread/staged_release` covers the processes.
