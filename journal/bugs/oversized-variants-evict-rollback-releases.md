# A release with variants that can never fit evicts rollback releases (open)

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `publish --allow-eviction` of two variants failed with `disk is full`, after the first variant had evicted every rollback release. The same files without variants evict nothing.

**Cause.** Each variant is an upload of its own, and is read only when its turn comes. The origin decides on an eviction without the sizes or the hashes of the later ones.

**Fix.** None was implemented. On paper: the sizes alone would refuse variants that fit because they share pieces, so the command must hash all variants before the first eviction. A check in the command alone would also refuse a release that another origin can take.
`publish --dry-run` shows the shortage beforehand.

**Test.** `TestVariantsThatCanNeverFitEvictNoRelease` is an expected failure.
