# The consent of one channel's publisher evicted the last copy of another channel

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two channels shared a release, which only the second origin still retained for `prod`. A publisher of `staging` evicted it from the first with `--allow-eviction`. The second then deleted it too.

**Cause.** An origin matched another's consent by the manifest digest alone.

**Fix.** A consent covers only the channels for which its origin has retained the release. Each other channel needs a confirmed copy.

**Cost and limits.** The second origin reports `disk is full` then, also after an operator's consent. By reading, a full server still accepts a consent in any channel; that was neither reproduced nor changed.

**Test.** `TestConsentInOneChannelEvictsNoLastCopyOfAnotherOnASecondOrigin`.
