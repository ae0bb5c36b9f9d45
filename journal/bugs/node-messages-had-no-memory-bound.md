# Nodes' messages had no joint memory limit

**Found by.** A model, reading the code. The exhaustion was not reproduced.

**How it showed.** Each connection could make a tracker allocate about 40 MB by sending a length prefix, before its role was checked.

**Cause.** The limits of a message grew with the number of channels, and admission control counts only handshakes and streams.

**Fix.** The role is checked first. Messages above 32 KiB reserve their size from 256 MiB for first messages, or from as much for later ones.

**Cost and limits.** A node that stalls in a large message delays other large ones until its timeout.

**Second fix.** That budget did not cover the last valid report of each node, which the tracker keeps, so 1,000 names with reports of 32 MiB were all accepted. Retained reports above 8 KiB now share 1 GiB, also those that were relayed or loaded from the file.
Their size counts each list element, since an empty channel takes 2 bytes on the wire and hundreds in memory. Refusing whatever comes after the budget is full would have let one node lock out an origin, whose report lists every channel.
So the tracker discards the reports of disconnected nodes, and then the largest. A node can still displace larger honest reports with 50,000 of 21 KiB, as it could already exhaust the names.

**Tests.** `TestMessageBudgetLimitsLargeMessagesOverAllConnections`. `TestRetainedReportsHaveAJointSizeLimit`, `TestReportsOfDisconnectedNodesAreDiscardedFirst`, `TestLargeReportsDisplaceNoSmallerOne`.
