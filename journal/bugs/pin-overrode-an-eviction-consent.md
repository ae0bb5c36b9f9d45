# `--allow-eviction` deleted a newer release than the oldest

**Found by.** A model, as an independent tester.

**How it showed.** A smaller origin had evicted the oldest release. Within 3 minutes, `publish --allow-eviction` deleted the next one from the other origin.

**Cause.** The pin that protects the other origin's copy during an eviction outlasted that eviction.

**Fix.** After the deletion, the origin turns that pin into a plain lease. Each origin uses its own lease ID, so it ends no other's pin.

**Cost and limits.** If that request is lost, the pin lapses after 3 minutes, as before.

**Tests.** `TestConsentEvictsTheOldestReleaseAlthoughAnotherOriginHasReliedOnIt`.
