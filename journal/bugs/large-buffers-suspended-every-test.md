# Large buffers suspended every end-to-end test

**Found by.** CI, which refused a submission. A model found the cause.

**How it showed.** Under the race detector, `TestVariantsSurviveAnOriginThatLosesItsDiskBetweenThem` waited 90 s for a release that no node held.
The logs show that the test killed the origin after the publication had ended, and restarted it 12 s later. With `--copies 1` and paused transfers, that disk had the only copy, so the product was right.

**Cause.** There were two.

- The test process stopped as a whole. Two parallel tests each built three buffers of 270 MB. The race detector cannot be preempted while it processes one, and faults in several times its size.
  A stop of the world that any other test requests meanwhile waits for it. A goroutine that requested one every 50 ms was suspended for 1.8, 0.9 and 6.9 s in a row beside one such test, and the process reached 5.6 GB.
- The failed test used `--upload-rate` as a window of 2 s for its kill. With the test process stopped for 4 s at random times, 2 of 4 runs failed as in CI.

**Fix.** `WriteRelease`, `DescribeTree`, the two tests and `flipBit` stream their files, and `GenerateBytes` refuses a size above 64 MiB. The bytes are the same. That goroutine then saw no delay of 0.3 s.
The failed test holds the second variant at a proxy, and stops the publisher before it kills the origin. It passed 8 of 8 runs with the same stops.

**Wrong guess.** A fork that waits for a FUSE mount of the test process. The kernel's stacks showed one running thread in page faults instead.

**Test.** `TestReleaseIsWrittenAndDescribedWithoutABufferOfItsSize`, which allocated twice the release before.

**Cost.** None.
