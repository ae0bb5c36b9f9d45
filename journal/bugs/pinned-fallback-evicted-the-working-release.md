# A revert to the pinned fallback evicted the working release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** After a failed revert, a server tried the plan's fallback, which had failed there before. It deleted the older release that worked, and the service stayed down.

**Cause.** A regression of [an earlier fix](failed-revert-ignored-the-pinned-fallback.md). The fallback was the newest candidate, and the switch to it removed the oldest entry of `Retained`.

**Fix.** `replaceFailedFallback` tries the record's fallback only if no retained release is left to try.

**Cost.** Reverts only descend, so a server does not try a fallback that is newer than a retained release which has failed too.

**Test.** `TestFailedRevertPrefersARetainedReleaseToTheFallbackOfAPlan`.
