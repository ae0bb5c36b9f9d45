# The lab replaced a disk while it verified an activation there

**Found by.** A model, in one run of CI.

**How it showed.** `delta/staged-lost` reported that a server had activated an incomplete release, since a file was missing.

**Cause.** The server had switched 4 ms before the scenario killed it, among 13 other switches within 60 ms. The lab deleted its data directory 48 ms after the switch, and did not wait for the recorder, which hashes each activated release in turn. That the deletion removed the file is inferred from those times.

**Fix.** `Recorder.Unwatch` waits until the earlier events are handled, so every activation is still verified. The scenario and the product are unchanged.

**Tests.** `TestUnwatchWaitsForTheVerificationOfEarlierActivations` failed before the fix.
