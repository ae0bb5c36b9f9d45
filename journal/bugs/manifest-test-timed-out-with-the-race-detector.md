# The test of a large manifest timed out with the race detector

**Found by.** A model, which repeated the end-to-end tests with the race detector on a loaded machine.

**How it showed.** In both runs of `TestDryRunCountsAReleaseWithALargeManifest`, `publish` exceeded the harness's timeout of 90 s.

**Cause.** The test needs over 8 MiB of paths, and `publish` matches each against regular expressions. A CPU profile of the first 14 s showed that matching and the race detector's instrumentation. Without the race detector, the whole test took 19 to 30 s on the same machine.

**Fix.** The test is skipped with the race detector. CI runs it unchanged in its other pass.

**Cost and limits.** The race detector no longer checks this case of a dry run.
