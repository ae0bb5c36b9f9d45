# The space check for variants differed from the origin's

**Found by.** A model, as an independent tester, with real processes. [The check](oversized-variants-evict-rollback-releases.md) introduced the first three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A second origin refused `--allow-eviction` despite room | Its copy of the first variant counted as used and as needed. | The earlier variants that it has count as available. | `TestSecondOriginCountsItsCopyOfAnEarlierVariantOnce` |
| An origin without room for all variants received the consent | Its partial copy of the first variant counted as evictable, and again as uploaded. | The command names the earlier variants, and the origin counts their space once. An origin of an earlier version omits it. | `TestSpaceOfANamedUploadIsAvailableOnce`, `TestOriginThatTakesOverCountsAnEarlierVariantAsAvailable` |
| A refusal of `--allow-eviction` despite room, after a killed publication had lapsed | The objection from before the lapse was cached. | Only a consent is cached. | `TestVariantsEvictOnceAKilledPublicationHasLapsed` |
| The same for variants that reuse a plan's fallback | The fallback and earlier canaries counted as evictable. | They count as pinned, as on the origin. | `TestVariantsThatReuseTheFallbackOfAPlanEvict` |
| The first variant evicted last copies, and the second was refused | Each upload pins the bases of the later variants. | Each variant must fit with the earlier ones and those bases. | `TestVariantsThatFitOnlyWithoutTheirLaterBasesEvictNoRelease` |
| The same with a `--base` older than the eight recent releases | The check fetched only the manifests that the record lists. | It fetches those of the base too. | `TestLaterBasesCountBeyondTheRecentReleases` |
| The same if only the last variant needed the space of its own base | The origin pins that base until every hash has arrived, and refused a write that came earlier. | If the upload may evict its base, the origin holds that write back and asks for the hashes. | `TestUploadThatNeedsTheSpaceOfItsPinnedBaseIsUndecided`, `TestVariantsThatDoNotFitEvenWithoutTheirBaseEvictNoRelease` |
| The same after that fix, on Btrfs, on overlayfs or with an origin of an earlier version | Such an origin frees no pack of which the variant keeps a piece, or does not hold the write back. | The own base counts as needed. | `TestOwnBaseOfAVariantCountsAsNeeded` |
| The same if an earlier variant keeps pieces of its base | That base counted only during its own upload. | Every base counts. | `TestBaseOfAnEarlierVariantCountsAsNeeded` |
| The same on tmpfs and ext4, if a variant replaces thousands of small files between kept ones | Origins that can punch holes were exempt from the last two fixes, but free only the whole blocks of a piece. | Every base counts on every origin. | `TestReplacedPieceThatFreesNoBlockCountsForVariants` |

**Open.** These remedies were rejected by reasoning, and not tried.

| Bug | Rejected remedy | Expected failure |
|---|---|---|
| On Btrfs or overlayfs, a variant that shares pieces with a rollback release other than its base keeps their packs, which the check counts as available. | Counting each such release as needed forbids every eviction if all releases share one small file. | `TestMeasuredSpaceOnBtrfsSufficesForAnUploadThatSharesPiecesWithARollbackRelease` |
| Variants that miss the space by about 1 MB or less pass the check, evict and are refused. The check omits piece headers and block rounding; whether that is the whole error is unknown. | A fixed margin has no proven bound. | `TestVariantsThatLeaveNoRoomForPieceHeadersGetNoConsent` |
| An origin of an earlier version that takes over a later variant counts its copy of an earlier one twice, and gets no consent. | Adding that variant's size in the command restores the consent without room, and so loses last copies. | `TestOriginOfAnEarlierVersionThatTakesOverMayEvictForVariants` |

Counting every base refuses some variants that fit, before any eviction.

| Bug | Why its cause stays | Expected failure |
|---|---|---|
| A variant that fits only if it evicts the replaced part of its own base is refused. | Both attempts lost last copies: omitting that base on every origin, and only on those that can punch holes. | `TestLastVariantEvictsTheRestOfItsBase` |
| The base of an earlier variant counts although no variant keeps a piece of it. | Omitting that base lost last copies. Omitting it only in this case was not attempted. | `TestWhollyReplacedBaseOfAnEarlierVariantNeedsNoSpace` |

**Cost and limits.** Variants that fit only without one of their bases are refused. With `--allow-eviction` and a `--base` that is only a rollback release, an upload that cannot fit is refused only once its source is hashed. An origin without the consent is measured again before each upload. If the first variant needs both a lapse and an eviction, the command is refused, and must be repeated.
