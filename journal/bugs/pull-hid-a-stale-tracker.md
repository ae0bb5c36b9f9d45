# `pull` hid that its tracker was stale

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Through a tracker without a majority, `pull` said `unknown release`, with no sign that the tracker might lack it.

**Cause.** It ignored the group problem that other reads report.

**Fix.** The error says that the list may be stale, and why. A pull still needs no majority.

**Cost and limits.** Cost: none. As for other reads, a tracker needs an election timeout to notice a partition.

**Test.** `TestPullSaysThatATrackerWithoutAMajorityMayLackTheRelease`.
