# A slow registry without ranges never finished

**Found by.** A model, as an independent tester.

**How it showed.** A layer of 30 MiB at 2 MB/s ended at `--timeout` after 900 MiB of traffic.

**Cause.** Each attempt discarded the bytes before its range, and expired before it reached the range.

**Fix.** After such an expiry, the blob is copied into `TMPDIR` once.

**Cost and limits.** Space in `TMPDIR`, and the 10 s of the first attempt.

**Test.** `TestTimeoutBeforeAnIgnoredRangeSelectsTheCopy`.
