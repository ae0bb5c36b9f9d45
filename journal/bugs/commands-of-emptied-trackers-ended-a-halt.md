# Commands ended a halt while emptied trackers heard only new servers

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Before the earlier servers returned, `activate` or `deploy` promoted a release that had failed on a canary, and it then reached every server. Or a later plan halted and continued, and the returning servers activated its fallback, which was halted.

**Cause.** Only the release that was active at the loss counted as lacking its history, so a success of the staged one was final. The first later rollout raised the epoch to 2³², from where it overtook the copies.

**Fix.** Until a copy has arrived, the promotion of that staged release lacks its history too, and a copy of a canary's failure halts it, also at the position that `deploy` gives it. While the channel permits a release without a history, the epoch is raised only to 2³¹.
A fleet without hooks has no copy, so the step of such a plan counted as unknown at each restart of the trackers, and a silent server of a later step suspended it, as another tester found. The trackers have run those steps themselves, and now trust them.

**Cost and limits.** Such a promotion takes a minute if only new servers report. A release that was replaced before the loss, and succeeds on new servers when it is published again, is not halted by its earlier failures: the trackers cannot tell it from a new one. No fix was attempted, and `TestPublicationOnANewServerErasesNoFailureOfAReplacedRelease` is an expected failure.

**Open.** The epochs do not separate two clusters that both lack a history: one that started its controller after the publication of the active release or the fallback and has received no copy, and emptied trackers after it. A lower bound that falls with `unobserved_position` would rank those, but would put emptied trackers above the copies of earlier versions, which count from 0. `TestLaterPlanEndsNoHaltOfTrackersThatLackedAHistoryThemselves` is an expected failure.

**Tests.** `TestPromotionOnANewServerErasesNoFailureOfACanary`, `TestRestartedTrackersKnowTheStepOfAPlanThatTheyHaveStarted` and `TestLaterPlanOfEmptiedTrackersEndsNoHaltOfItsFallback`.
