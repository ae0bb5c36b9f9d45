# One crash during a rollback's hook loaded the withdrawn release again

**Found by.** A model, as a tester, with real processes.

**How it showed.** With `--revert-on-hook-failure`, a server crashed once during the hook of `rollback v1`. It reverted to v2 and stayed there. Such a crash is likeliest when v2 crashes hosts.

**Cause.** Every crash during a hook counted as a failure of that hook's release.

**Fix.** If the release's hook has succeeded on the server before, the first crash only repeats the hook. A second one reverts, which bounds a crash loop. A tester then showed that a halted fix withheld the repeated hook, so the server neither repeated nor reverted. Like a revert, that hook now waits for no pause, cordon or halt.

**Cost and limits.** One field. A proven release that now crashes its host does so twice.

**Tests.** `TestFirstCrashDuringTheHookOfAProvenReleaseCausesNoRevert` failed before the fix.

**Successors of deleted tests.** `TestCrashDuringAHookRevertsExceptTheFirstOfARollback`
