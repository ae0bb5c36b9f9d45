# `--allow-eviction` split the variants over two origins

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A small origin refused one variant and took the other, and a larger one evicted for the first. `publish` succeeded, but the larger origin stayed at `disk is full`, and no origin had both.

**Cause.** Each variant went to the first origin with room for it alone. An origin evicts with the consent only for an upload, and received the other variant as a committed release.

**Fix.** With `--allow-eviction`, the first variant starts at the first origin that has room for all of them after evictions, and each other at the origin that has taken the previous one.
A later tester restarted that origin between two variants, and they were split again. So before the commit, each variant that went elsewhere is uploaded to the last origin that had room for all.
That ends at the [first failure](origin-failure-during-the-confirmation-of-variants.md) of that origin.

**Rejected.** By reasoning: that second upload without the selection. The origin may have evicted the bases of the earlier variants by then.

**Cost and limits.** With several origins, one more connection and measurement for each that is asked; an unreachable one adds up to 5 s. The selected origin may evict for a variant that would have fitted on another.
A variant can be uploaded twice. If the origin is down at the end, or refuses, the commit does not wait for it. It then needs free space, or a lower `--retain-releases`, as for any release that was uploaded elsewhere.

**Open.** If that origin is down at the commit, and smaller ones have taken one variant each, no origin holds the whole release. Waiting for it would block the publication, and was not tried. `TestOriginWithRoomThatWasDownAtTheCommitReceivesAllVariants` is the expected failure.

**Tests.** `TestLaterVariantFollowsTheFirstToTheOriginWithRoom`, `TestEarlierVariantFollowsTheLastToTheOriginWithRoom`, `TestVariantIsRedirectedToTheOriginWithRoomForAll`.
