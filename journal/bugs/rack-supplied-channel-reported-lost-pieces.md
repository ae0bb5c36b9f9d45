# A channel that rack peers held reported lost pieces

**Found by.** A model, as an independent tester.

**How it showed.** While a server downloaded a smaller channel from its rack, the larger one said `no reachable peer holds`.

**Cause.** That reason was withheld only for downloads that the scheduler lists as available. It lists only starved ones, and a download with a working neighbor is not starved.

**Fix.** A working neighbor that has a missing piece gives `waiting for its turn behind other transfers` too.

**Cost.** None: only the reason changes.

**Test.** `TestDownloadFromRackPeersReportsThatItIsQueued`.
