# A partitioned tracker suppressed the alert for a missing origin

**Found by.** A tester, which is a model, in a running Prometheus. `57610f4` has it too.

**How it showed.** One tracker and the only origin were cut off, and `publish` failed. `RackswarmNoOrigin` never started.

**Cause.** It took the maximum over all trackers. So did the two rules that read the pause.

**Fix.** All three prefer the trackers that can commit. A cut-off site still has no alert of its own.

**Test.** The last case of `packaging/prometheus/alerts_test.yml`.

**Cost.** None.
