# A rollback undid a later canary step once another release was staged

**Found by.** Two models, each as an independent tester.

**How it showed.** During the reread of `rollback v1`, `activate v3 --server a1` and `publish --stage v4` exited with 0. The rollback then took a1 from v3 to v1.

**Cause.** The command examined only the active and the staged release. Staging moves the canaries to `EarlierCanaries`.

**Fix.** It examines those too, with and without a release name.

A second rollback to the same release also hid a later canary, since the command stopped at the first later release and then exempted it by name. It now examines all.

**Cost.** Such a `rollback` fails, and the operator must repeat it to withdraw the later canary too.

**Tests.** `TestRollbackYieldsToLaterCanariesOfAReplacedStagedRelease`, `TestRollbackYieldsToACanaryAfterAnotherRollbackToItsTarget`.
