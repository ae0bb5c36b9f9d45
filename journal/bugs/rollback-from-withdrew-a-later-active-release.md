# A rollback from a restaged release withdrew a later one

**Found by.** A model, as an independent tester.

**How it showed.** `rollback v1 --from v2` withdrew the active v3 after v2 was staged again.

**Cause.** The precondition examined only the staged release if there was one.

**Fix.** It also refuses if the active release was first published after the one in `--from`, and is not the target.

**Cost and limits.** None. `Channel.Recent` cannot give that order, since it keeps one entry for each name.

**Test.** `TestRollbackFromAReleaseWithdrawsNoLaterOne`.
