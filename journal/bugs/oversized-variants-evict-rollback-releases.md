# A release with variants that can never fit evicted rollback releases

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `publish --allow-eviction` of two variants failed with `disk is full`, after the first variant had evicted every rollback release. The same files without variants evict nothing.

**Cause.** Each variant is an upload of its own, and is read only when its turn comes. The origin decided on an eviction without the sizes or the hashes of the later ones.

**Fix.** Before its first upload to an origin, the command compares all variants with the space that the origin has after every permitted eviction. If the sizes of the files and the base exceed that, it hashes every variant, and counts the distinct pieces that no unevictable release has.
An origin without that much space receives the upload without the consent, so it refuses as it would without the flag, and the next origin is tried.

**Rejected or failed.** The sizes alone would refuse variants that share pieces. The first attempt omitted the base from the sizes, and so still evicted for variants that fit only without it.

**Cost and limits.** One more read of the source in that case. No origin evicts for variants that would fit only if they were spread over several.
The command counts pieces, not headers or blocks. So a release within their overhead of the limit can still fail after an eviction, and one that reuses pieces whose space the origin does not count as evictable can be refused although it would fit.

**Tests.** `TestVariantsThatCanNeverFitEvictNoRelease`, `TestVariantsThatFitOnlyWithoutTheirBaseEvictNoRelease`, `TestVariantsEvictIfTheirDistinctNewPiecesFit`, `TestVariantsOnABaseEvictIfTheirDistinctNewPiecesFit`.
