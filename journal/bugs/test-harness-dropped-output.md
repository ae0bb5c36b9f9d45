# The test harness dropped a process's output

**Found by.** A model, in one run of CI with the race detector.

**How it showed.** Four end-to-end tests failed within seconds of each other. Three commands had the expected exit code and an empty stderr, and one an empty stdout:
in `TestOriginEvictsOldestReleaseForSpace`, `TestVerifyChecksBytesAndSignature`, `TestPublishFromRegistry` and `TestReportShowsAFailureThatFollowsTheLastHook`.

**Cause.** Inferred from the code, and not reproduced. The harness set `exec.Cmd.WaitDelay` to 1 s, since a hook may inherit a pipe. After that time `Wait` closes the pipes,
whether or not the test's goroutines have read them, and the harness ignored its error. [Large buffers](large-buffers-suspended-every-test.md) suspended the test process for several seconds.

**Fix.** The harness owns the pipes, and copies their unread bytes once the process has exited. `runHook` had the same mistake. The product and the assertions are unchanged.

**Test.** `TestCaptureKeepsOutputThatIsUnreadAtItsDeadline`.

**Cost.** None.

**A mistake.** The first commit wrote its test over `output_test.go`, which deleted `TestFailedOutputDoesNotFailACommittedCommand`. A model that checked the change found that, and the test is restored unchanged.
