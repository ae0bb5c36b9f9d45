# A second rollback hid the first from a cordoned server

**Found by.** A model, as an independent tester.

**How it showed.** A stopped, cordoned server on v2 missed `rollback v1`, `rollback v3` and ten later releases. It kept v2.

**Cause.** Beyond its eight past rollouts, the record keeps only the last rollback, and the cordon forbids that one.

**Open.** No fix was implemented. Keeping the first rollback instead would hide the second from a server on v4. A list needs a new field of the signed record, which every command and recovery must merge.

**Cost and limits.** `uncordon` ends it.

**Tests.** Expected failure, for a repeated release: `TestReplacedRollbackOutlastsTheRepetitionOfAnotherRelease`.
