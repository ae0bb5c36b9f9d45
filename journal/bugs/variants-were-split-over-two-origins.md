# `--allow-eviction` split the variants over two origins

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A small origin refused the first variant, and a larger one evicted for it. The second variant went to the small origin. `publish` succeeded, but the larger origin stayed at `disk is full`, and no origin had both.

**Cause.** Each variant started at the first origin again. An origin evicts with the consent only for an upload, and received the other variant as a committed release.

**Fix.** With `--allow-eviction`, a variant starts at the origin that has taken the previous one.

**Open.** If the small origin takes the first variant and refuses the second, the larger one still does not evict for the first. The command would have to upload the earlier variants again, which was not attempted.

**Cost.** That origin may evict for a variant that would have fitted on another.

**Tests.** `TestLaterVariantFollowsTheFirstToTheOriginWithRoom`, and the expected failure `TestEarlierVariantFollowsTheLastToTheOriginWithRoom`.
