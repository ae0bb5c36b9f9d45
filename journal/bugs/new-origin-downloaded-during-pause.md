# A new origin downloaded whole releases during a pause

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** The fallback of a plan, or an earlier canary release, crossed the site link after `pause`.

**Cause.** An origin lists those as running releases, and each download of one counted as a repair.

**Fix.** On an origin, only the download of a release that was complete there is a repair.

**Cost.** None.

**Tests.** `TestPauseHoldsOnlyTheFirstDownloadOfAReleaseThatRunsElsewhere`
