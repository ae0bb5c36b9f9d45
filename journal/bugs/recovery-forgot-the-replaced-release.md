# `trackers recover --release` forgot the release that it replaced

**Found by.** A model, as an independent tester.

**How it showed.** The chosen release halted, and the other servers left the good v2 for v1.

**Cause.** The recovery added no past rollout for v2, so v1 became the fallback, and was moved above v2.

**Fix.** The recovery records the outcome that a tracker of the selected history reports. Without one, the outcome is unknown, and the [ranks](recovery-took-a-canary-back.md) still keep the servers on v2.

**Cost and limits.** `--release` reads a snapshot from each tracker.

**Tests.** `TestServerKeepsTheReleaseThatAHaltedChoiceHasReplaced`
