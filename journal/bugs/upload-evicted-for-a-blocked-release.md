# An upload evicts last copies, and a blocked release takes their space

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** An origin reports `disk is full` for the active release. `publish --allow-eviction` of the next one evicts its last copies. It then downloads the active release into that space, and refuses the upload.

**Cause.** `MeasureUploadSpace` and the upload's plan count only the stored part of a pinned release whose reservation has failed. That release has the higher priority, and fits after the first eviction.

**Open.** No fix was attempted. Both would have to count its missing bytes, unless it cannot fit even after every eviction.

**Test.** `TestMeasuredSpaceOmitsThatOfAPinnedReleaseWhichDoesNotFitYet` shows the cause, and is an expected failure.
