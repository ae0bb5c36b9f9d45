# The activation of a staged release expired a confirmed copy

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A full origin evicted v1 for the staged v3, on another origin's confirmation. `activate v3` then expired v1 on that origin too, and `rollback v1` found no holder.

**Cause.** An origin retains a staged release in addition to its activated ones. It took that for a sign that the activation would displace none.

**Fix.** A staged release that ranks beyond `--retain-releases` counts as displacing the oldest one, which then confirms no eviction.

**Regression.** A second tester found that a full origin then never stored a staged release beside an origin with the same `--retain-releases`. While a release is staged, another origin's copy that does not last now confirms the eviction of one that does not last either.

**Second regression.** A third tester found that the confirming origin then kept that release for 3 minutes beyond `--retain-releases`, and refused the next upload. The confirmation took a lease.
An origin now asks another origin as a server does: for a reread without a lease. The marks on both copies already order the evictions.
That tester also lost a last copy: a third origin evicted its own on the evidence of the leased one. A rollback's lease can leave such a copy too, so a holding now has `is_only_leased`, and confirms no such eviction. An origin of an earlier version does not set it.

**Cost.** The full origin keeps that release and reports `disk is full`, unless another node keeps it.

**Tests.** `TestCopyThatTheActivationOfAStagedReleaseExpiresDoesNotLast`, `TestOriginEvictsForAStagedReleaseWhatItsActivationExpiresOnBothOrigins`, `TestOriginExpiresACopyThatHasConfirmedTheEvictionOfAnother`, `TestCopyIsOnlyLeasedBeyondTheRetention`, `TestCopyThatOnlyALeaseKeepsReplacesNone`.
