# A recovery deleted the last copy of a selected rollback release

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The selected history had v1 to v3, and the discarded one seven further releases. After `trackers recover --history` no node held v1, and `rollback v1` was refused.

**Cause.** Origins rank releases by position, and a recovered side's epoch is above every release of the other. The recovery also gave the discarded releases the recent ones' slots. Likewise, a discarded table of names could evict the selected one's.

**Fix.** The recovery adds a marker to the table of names for each binding that only a discarded history has. Origins rank such releases last, until a command selects one. The selected history's recent releases and names come first.

**Rejected.** Marking the discarded recent releases as only staged protects the selected side's origins, and stays for origins of earlier versions. But it covers at most seven releases, so the discarded side's origin kept its others, and refilled none of the selected ones.
A node cannot infer the marker from the recent releases either: staging an activated release again also removes its activation from them. Every version carries the table of names along, so the marker needs no new record version.

**Cost and limits.** A discarded release takes four entries of the table instead of two. An origin keeps up to `--retain-releases` discarded releases more, while they fit. A server keeps what it last ran, discarded or not. A recovery by an earlier version left no markers.

**Tests.** `TestDiscardedReleasesDisplaceNoRollbackRelease`, `TestDiscardedReleasesRankBelowAllOthers`, `TestLastGoodReleaseOutranksDiscardedOnes`, `TestReleaseIsDiscardedUntilACommandSelectsIt`, `TestDiscardedNamesEvictNoSelectedName`, `TestRecentReleasesOfTheSelectedHistoryKeepTheirEntries`, `TestDiscardedReleasesAreRetainedLikeStagedOnes`.
