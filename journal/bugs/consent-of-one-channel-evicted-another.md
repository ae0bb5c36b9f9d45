# The consent of one channel's publisher evicted the last copy of another channel

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two channels shared a release, which only the second origin still retained for `prod`. A publisher of `staging` evicted it from the first with `--allow-eviction`. The second then deleted it too. A second tester showed that a full server of `prod` did the same while the second origin was down. A third published the release in `prod` after the eviction, and lost every copy there. A fourth lost every copy after a `rollback` that the consenting origin had missed.

**Cause.** Origins and servers matched an origin's consent by the manifest digest alone.

**Fix.** A consent covers only the channels for which its origin has retained the release. The origin stores it for each of those commits, so a later publication or rollback does not inherit it. The other nodes also accept it only for a commit that is no later than the one that it names. Each other channel needs a confirmed copy.

**Cost and limits.** The second origin, or the server with the last copy, reports `disk is full` then, also after an operator's consent. A recovery that moves an evicted release ends its consent too.

**Tests.** `TestConsentInOneChannelEvictsNoLastCopyOfAnotherOnASecondOrigin`, `TestConsentInOneChannelGivesUpNoLastCopyOfAnother`, `TestConsentCoversNoLaterCommitOfItsContent`, `TestConsentGivesUpNoCommitThatItsOriginHasMissed`, `TestLaterPublicationInAnotherChannelInheritsNoConsent`.
