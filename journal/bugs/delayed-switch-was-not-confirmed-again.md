# A switch that a disk fault had delayed was not confirmed again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The disk of a server without hooks refused the switch to v2. The server was cut off, and `rollback v1` succeeded. When the fault ended 30 s later, the server switched to the withdrawn v2.

**Cause.** Only the start of an attempt needed a confirmed record, and a switch without a grant is repeated without a limit.

**Fix.** Each try needs the activator's last decision to be confirmed, and at most 5 s old. Otherwise it fails, which causes another decision and another try.

**Rejected.** Cancelling the attempt instead would write the history twice for each confirmation, and might never finish on a slow disk.

**Cost and limits.** A switch whose history write takes over a second can need another confirmation, and then reports `cannot switch` for a second or more. A rename that itself hangs cannot be recalled: the server has that release until it learns of the rollback.

**Tests.** `TestDelayedSwitchWaitsForAnotherConfirmation`, `TestDecisionConfirmsNoSwitchAfterALongDelay`.
