# A rollback that started during a tracker's restart omitted its reread

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** The tracker was down for the command's first 4 s. The rollback committed a release whose only copy was damaged, and reported the outcome `unknown`.

**Cause.** The reread was a separate step that passed whenever it found no tracker, no release or no holder, and the commit did not check that it had run.
By reading, it was also omitted if the target was active at the start and then replaced, if a variant became needed later, and if a node that the trackers did not list as a holder had every piece.

**Fix.** The change that selects the release defers itself until each needed variant has been reread, and is repeated afterwards. A reread without a holder refuses the rollback. Nodes that have every piece between them are asked to reread too.

**Failed.** Waiting 10 s for the first snapshot, and refusing without one, still committed the release.

**Cost.** One more read of the newest record, and with a running plan or variants one more of the status. A server does not reread an incomplete copy, so the pieces of such copies are verified only when they are transferred.

**Tests.** `TestRollbackOmitsNoRereadWhileTheTrackerIsSilent`, now with real processes and a rotted copy; `TestRollbackVerifiesNoCopyWithoutATracker`, for an outage that begins at the reread; `TestRollbackRereadsATargetThatWasActiveAtItsStart`; `TestRollbackRereadsAHolderThatTheTrackersHaveYetToList`.
