# A restart after a restore skipped the hook of a rollback

**Found by.** A model, as a tester, with real processes.

**How it showed.** A canary ran v2, and was restored to v1 while a halt or a cordon blocked v2. v3 was staged, and the agent restarted. `rollback v1 --wait` exited with 0 and ran no hook, so the service kept v2.

**Cause.** The restored server reported v1, so `publish --stage` listed it as no former canary. Only the process that had detected the restore distrusted the history. Two other fixes, for [halted servers](halted-server-counted-as-former-canary.md) and [restored hooks](restore-loaded-a-replaced-release.md), had added triggers.

**Fix.** An activation from a backup never counts as loaded until its hook has run in the present process.

**Cost and limits.** One hook that may be needless. The record still omits that former canary. If its backup lacked symlinks, its pending hook therefore loads v1 once v3 is staged.

**Tests.** `TestRestoredActivationIsNotConfirmedAfterARestart` failed before the fix.

**Successors of deleted tests.** `TestRollbackAfterARestoreAndARestartRunsTheHook`
