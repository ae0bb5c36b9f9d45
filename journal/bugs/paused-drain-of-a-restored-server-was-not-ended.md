# A paused drain of a restored server was not ended

**Found by.** A model, as an independent tester.

**How it showed.** `pause` cancelled the drain before v2, which the service had never loaded. No hook followed.

**Cause.** Any pending release withheld the hook of a restored disk, whatever the controller knew.

**Fix.** A drain under a grant since the restore is ended unless the controller's history shows a later release. A drain that the backup itself contains proves nothing, and is treated as before.

**Cost and limits.** None known.

**Tests.** `TestDrainOfARestoredServerIsEndedUnlessThatTakesItBack`.
