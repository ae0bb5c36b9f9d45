# 655,360 pieces made `publish` use 936 MiB

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** The peak resident size was 936 MiB for 640 MiB in pieces of 1 KiB.

**Cause.** Each piece takes about 320 bytes beside the window of 256 MiB, and the collector doubled the sum.

**Fix.** The window shrinks by that memory, to no less than 64 MiB, and `publish` has the soft memory limit that nodes have.

**Rejected.** The limit alone left a peak of 593 MiB.

**Cost.** Above 100,000 pieces, a long round trip to the origin limits the upload sooner.

**Tests.** `TestWindowLeavesRoomForManyPieces`.
