# A recovery discredited a release that had succeeded

**Found by.** A model, as an independent tester.

**How it showed.** Two unhealthy servers of ten failed the activation that a recovery repeated. The next failed plan rolled back by two releases.

**Cause.** Only a plan kept its success at the new position, and the healthy servers that the halt kept at the earlier one counted as pending.

**Fix.** A moved release without a plan keeps its success too. A server that is healthy on it at an earlier position counts as a success.

**Rejected.** On paper: exempting the moved release from halts. A recovery would then end a halt that began after the success.

**Cost and limits.** The failures of the repetition still halt it, until `retry-hook`, `cordon`, `clear-halt` or the next release.

**Tests.** `TestMovedPublicationKeepsItsSuccess`, `TestHealthyServerAtAnEarlierPositionCountsForAMovedRelease`
