# Staging guessed which servers ran the discarded release

**Found by.** A model, as an independent tester.

**How it showed.** A canary that was down or still downloading when another release was staged later activated the discarded release, which it had never run.

**Cause.** The record listed every canary whose state was unknown, and every one without hooks.

**Fix.** It lists a canary that runs the release, has a grant, or holds it and needs none. The command waits up to 5 s for an unknown one, and is then refused.

**Cost.** Staging may need a `cordon` after a restart of the trackers. Beyond 1,000 canaries, the record still keeps the selectors.

**Tests.** `TestStagingNeedsTheStateOfEveryUncordonedCanary`, `TestNewOrRevertedServerIsNoFormerCanary`.
