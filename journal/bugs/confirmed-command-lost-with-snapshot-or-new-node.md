# A confirmed command was lost with a snapshot, a new origin or a container

**Found by.** A model, as an independent tester.

**How it showed.** A tracker started from a snapshot of its block device beside two of three servers, and a rollback was gone. So was a command that only a new origin had stored, and one on an origin in a container of the tracker's host.

**Cause.** Any origin confirmed a command. Trackers that had detected no loss resumed without the origins, and emptied ones knew no node that had joined behind a partition.

**Fix.** Records name their voters, and [confirmation and resumption intersect](../witnesses.md#rule). An origin needs one server beside it, unless every server has exited.

**Rejected or failed.** To refuse a command while every server is stopped would close the last case, but a fleet of one server could then not be changed during its maintenance.

**Cost and limits.** See [what is traded](../witnesses.md#what-is-traded), and [the case that remains](../witnesses.md#what-no-system-can-do).

**Tests.** `TestResumptionFindsEveryConfirmedRecord`, `TestSnapshotOfTheTrackerDoesNotResumeWithoutAHolder`, `TestNodeCountsOnlyOnceAConfirmedRecordNamesIt`, `TestCutOffHostOfTheSoleTrackerAndTheOriginConfirmsNoCommand`, `TestServersFinishAfterTheOriginIsLostAndTheTrackerHasRestarted`.
