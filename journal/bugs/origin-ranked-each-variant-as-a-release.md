# An origin ranked each variant as a release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** With `--allow-eviction`, an origin deleted the last copy of the previous release of a channel with four variants, and kept four older releases of another channel.
A large origin reported none of its rollback releases as lasting, so a smaller one evicted nothing, or its newest release, and `publish` waited for it.

**Cause.** The index in `Channel.RetainedIDs` served as a release's rank. On an origin, that list has one ID for each variant, and one for each rollback to the same content.

**Fix.** The origin supplies `RetainedRanks`, which counts contents as `--retain-releases` does. The order of evictions and `IsLasting` use it, and a variant that several releases share has the best of their ranks.
The same loop dereferenced a nil active release, on a canary with a pending third staged release in a channel that had never had one.

**Cost.** None.

**Tests.** `TestVariantsAndRepetitionsOfAReleaseHaveOneRank`, `TestVariantsOfThePreviousReleaseOutrankOlderReleasesOfOtherChannels`, `TestCopyLastsByTheRankOfItsRelease`, `TestCanaryOfAChannelWithoutAnActiveReleaseListsItsHoldings`.
