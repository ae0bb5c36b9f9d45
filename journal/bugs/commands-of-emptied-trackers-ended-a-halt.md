# Commands ended a halt while emptied trackers heard only new servers

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Before the earlier servers returned, `activate` or `deploy` promoted a release that had failed on a canary, and it then reached every server. Or a later plan halted and continued, and the returning servers activated its fallback, which was halted.

**Cause.** Only the release that was active at the loss counted as lacking its history, so a success of the staged one was final. The first later rollout raised the epoch to 2³², from where it overtook the copies.

**Fix.** Until a copy has arrived, the promotion of that staged release lacks its history too, and a copy of a canary's failure halts it, also at the position that `deploy` gives it. So does the publication of a release that the record lists as replaced before the loss, without a good rollout. While the channel permits a release without a history, the epoch is raised only to 2³¹.
A fleet without hooks has no copy, so the step of such a plan counted as unknown at each restart of the trackers, and a silent server of a later step suspended it, as another tester found. The trackers have run those steps themselves, and now trust them. For the same reason they no longer suspect a server with an empty disk after such a restart, which had halted a good plan, as a third tester found.

**Cost.** Such a promotion or publication takes a minute if only new servers report.

**Open.** The record does not list a replaced release that only canaries have run, or one that eight later rollouts have followed, so the trackers cannot tell its publication from that of a new one. `TestPublicationOnANewServerErasesNoFailureOfAReplacedCanary` is an expected failure.

The epochs do not separate two clusters that both lack a history: one that started its controller after the publication of the active release or the fallback and has received no copy, and emptied trackers after it. `TestLaterPlanEndsNoHaltOfTrackersThatLackedAHistoryThemselves` is an expected failure.
A lower bound of 2³¹ less 1,024 for each record up to `unobserved_position` passed that test, and was dropped. A recovery restarts the sequence numbers, trackers that lack the history of the active release still count from 0, and after a further loss the copy of a server that has long been down would outrank the later halts.

**Tests.** `TestPromotionOnANewServerErasesNoFailureOfACanary`, `TestPublicationOnANewServerErasesNoFailureOfAReplacedRelease`, `TestRestartedTrackersSuspectNoEmptyServerInAPlanThatTheyHaveStarted`, `TestRestartedTrackersKnowTheStepOfAPlanThatTheyHaveStarted` and `TestLaterPlanOfEmptiedTrackersEndsNoHaltOfItsFallback`.
