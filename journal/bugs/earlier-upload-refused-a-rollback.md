# A commit during its reread refused a rollback

**Found by.** A model, as an independent tester.

**How it showed.** An upload that had begun before `rollback` committed during a reread of over 12 s. The rollback failed, and servers kept the release that it should have superseded. A staged checkpoint did the same.

**Cause.** The command refused after any change of the channel. `rollback` without a name had the same mistake.

**Fix.** It yields only to a release that is active or has canaries, and whose command began after the rollback. Without a name, it supersedes the publications that ran when it selected its target.

**Cost and limits.** The rollback writes no record before its reread, so servers may run the earlier upload until the commit, and that commit also ends a later publication that is still uploading. Without a name, the command still yields to a later `publish --stage`.

**Tests.** `TestRollbackYieldsOnlyToALaterActivation`.
