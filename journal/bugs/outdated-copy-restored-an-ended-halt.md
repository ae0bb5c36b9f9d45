# An outdated copy restored an ended halt

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server that had been down since a halt was the first to report to emptied trackers. The halt returned, although `retry-hook` had ended it and the other servers had a newer copy.

**Cause.** Nothing withdrew a failure that a lower epoch had restored.

**Fix.** A higher epoch replaces the restored failures. A lost server has no cause that could mark it as restored, so its silence halted a good plan indefinitely, as another tester found. Its entry now has `is_restored_silence`.

**Cost.** One new field in the state of the controller. A leader of an earlier version drops it, and that silence then counts until the server returns or is cordoned.

**Limits.** A rollback that the outdated copy has started meanwhile is final.

**Tests.** `TestNewerCopyEndsTheHaltOfAnOutdatedOne` and `TestNewerCopyEndsTheSilenceOfAnOutdatedOne`.
