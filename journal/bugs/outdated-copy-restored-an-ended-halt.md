# An outdated copy restored an ended halt

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server that had been down since a halt was the first to report to emptied trackers. The halt returned, although `retry-hook` had ended it and the other servers had a newer copy.

**Cause.** Nothing withdrew a failure that a lower epoch had restored.

**Fix.** A higher epoch replaces the restored failures.

**Limits.** A rollback that the outdated copy has started meanwhile is final, and a lost server that it has restored counts until it returns or is cordoned.

**Test.** `TestNewerCopyEndsTheHaltOfAnOutdatedOne`.
