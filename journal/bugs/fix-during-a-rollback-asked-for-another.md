# A fix during a plan's rollback gave `activation_failed`

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The documented reaction, a rollback, withdrew the fix.

**Cause.** The second wait's error lost its type.

**Fix.** The outcome is `superseded`.

**Cost and limits.** None.

**Tests.** `TestFixDuringTheRollbackOfAPlanSupersedesIt`.
