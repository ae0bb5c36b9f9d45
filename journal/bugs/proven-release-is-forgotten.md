# A halt stopped the rollback to a release that had just succeeded

**Found by.** A model, as a tester, with real processes.

**Symptom.** Seen once, after 64 other releases.

**Cause.** A repeated success did not move a release to the front of the 64 that a server remembers.

**Fix.** It does.

**Cost.** None.

**Tests.** `TestRepeatedSuccessKeepsAReleaseProven`.

**Successors of deleted tests.** `TestOnlyARollbackToAGoodReleaseIgnoresFailures`, `TestBrokenServersHaltNoRollbackToProvenRelease`
