# `rollback --from` withdrew a later release from its canaries

**Found by.** A model, as an independent tester.

**How it showed.** v3 ran on two canaries, v2 was staged again, and `rollback v1 --from v2` returned them to v1.

**Cause.** The check read the active and staged releases, but not the earlier canaries.

**Fix.** A later release among the earlier canaries supersedes the rollback.

**Cost and limits.** Withdrawing both needs a `rollback` without `--from`.

**Tests.** `TestRollbackFromAReleaseWithdrawsNoLaterOne`.
