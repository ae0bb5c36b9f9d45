# `releases` hid the failure of a replaced rollout

**Found by.** A model, as a tester, with real processes; the second case by reading.

**How it showed.** With one of three trackers paused, every hook of a rollout failed about a second into a `rollback` from it. `report` said `failed`, and `releases` said `rolled_back`. A release that had crashed its servers after their hooks turned from `activation_failed` to `succeeded` eight rollouts later.

**Cause.** A command observes the rollout before it commits, and the signed `rolled_back` overrode the trackers' later report. Only the newest record's signed outcomes were read, and it keeps eight.

**Fix.** A reported failure overrides a signed `rolled_back`. Signed outcomes are read from every listed record.

**Cost.** None.

**Tests.** `TestHookThatFailsJustBeforeARollbackFailsItsRollout` and `TestSignedFailureOutlastsThePastRolloutsOfTheNewestRecord` failed before the fix.
