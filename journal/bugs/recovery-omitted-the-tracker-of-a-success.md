# A recovery without the tracker that knew of a plan's success rolled the plan back

**Found by.** A model, once, while it wrote a process test.

**How it showed.** A server was killed between its plan's success and its confirmation. A recovery then formed a group without any tracker of the selected history, and the crash rolled the plan back.

**Cause.** Only the omitted tracker knew of the success. Servers now store a copy of it, but that names the position before the recovery, and reached the moved plan only after the crash had failed it.

**Fix.** A copy of the success applies to the moved release in the same pass. By reading, and then in a unit test, a copy from a discarded history also ended the halt of a moved plan, since only the halt at the earlier position was checked. Both are checked now.

**Cost and limits.** If no reachable server has stored the success or a confirmation, the new group cannot tell two histories apart: the crash followed the success, or it preceded the end of the bake. Every report is equal in both. It counts the crash, and so rolls back with the operator's consent instead of keeping a release that may have failed. Adding a tracker of the selected history to `--tracker` avoids that.

**Tests.** `TestCopyOfASuccessPrecedesACrashAtTheEarlierPosition`, `TestCopyOfADiscardedSuccessEndsNoHaltOfAMovedPlan`, and the expected failure `TestSuccessThatOnlyAnOmittedTrackerKnewIsFinal`
