# A failed drain took a restored server back

**Found by.** A model, as an independent tester.

**How it showed.** The service ran v2, and the disk was restored to v1. The drain before v2 failed, and the hook loaded v1.

**Cause.** The position of a failed drain counted as a release that the disk shows as loaded.

**Fix.** Only a failed activation hook counts. The server stays drained, and its reason says so.

**Cost and limits.** That server is out of service until `retry-hook` or a newer release. Loading v2 instead would be a switch after a failed drain or during a pause. A block snapshot is not recognized as a restore.

**Tests.** `TestDrainOfARestoredServerIsEndedUnlessThatTakesItBack`.
