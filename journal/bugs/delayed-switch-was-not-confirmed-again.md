# A switch that a disk fault had delayed was not confirmed again

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The disk of a server without hooks refused the switch to v2. The server was cut off, and `rollback v1` succeeded. When the fault ended 30 s later, the server switched to the withdrawn v2.

**Cause.** Only the start of an attempt needed a confirmed record, and a switch without a grant is repeated without a limit.

**Fix.** Each try needs the activator's last decision to be confirmed, and at most 5 s old. Otherwise it fails, which causes another decision and another try.

**A second tester** froze the disk during the walk of the release's tree, which follows that check, and the server activated the withdrawn release 20 s after the rollback.
The record and the confirmation are now checked again directly before the rename. A preparation of over 5 s needs a new confirmation. That limit triples after each refusal until a rename is permitted, since a disk that is always that slow might otherwise never switch.

**A third tester** let two such switches be withdrawn. The limit stayed at 45 s, and 70 s later the server activated another release 30 s after its rollback. Another release now inherits the limit only if its switch starts within a minute of the last refusal. A slow disk then needs another try.

**Rejected.** Cancelling the attempt instead would write the history twice for each confirmation, and might never finish on a slow disk.

**Cost and limits.** A switch whose history write takes over a second can need another confirmation, and then reports `cannot switch` for a second or more.

**Still open.** A `rename` call that itself blocks cannot be recalled: Linux cancels none, and removing `current.next` needs the same file system. The server has that release until it follows the rollback, at once if it has the record.

**Tests.** `TestDelayedSwitchWaitsForAnotherConfirmation`, `TestDecisionConfirmsNoSwitchAfterALongDelay`, `TestActivationChecksItsPermissionDirectlyBeforeTheRename`, `TestSlowPreparationOfASwitchNeedsAnotherConfirmation`, `TestRefusedRenameRaisesNoBoundOfAMuchLaterRelease`, and the expected failure `TestRenameThatHangsDoesNotFinishAfterARollback`.
