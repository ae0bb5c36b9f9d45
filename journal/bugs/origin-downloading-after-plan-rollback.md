# An origin was shown as downloading after a plan's rollback

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** After the rollback to a release with variants, `status` listed a complete origin as a straggler at 0%.

**Cause.** It looked for the unresolved release's digest among the origin's holdings.

**Fix.** It looks for the digest of each variant.

**Cost and limits.** None.

**Tests.** `TestOriginHoldsThePlanRollbackWithAllOfItsVariants` failed before the fix.
