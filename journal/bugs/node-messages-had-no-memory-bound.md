# Nodes' messages had no joint memory limit

**Found by.** A model, reading the code. The exhaustion was not reproduced.

**How it showed.** Each connection could make a tracker allocate about 40 MB by sending a length prefix, before its role was checked.

**Cause.** The limits of a message grew with the number of channels, and admission control counts only handshakes and streams.

**Fix.** The role is checked first. Messages above 32 KiB reserve their size from 256 MiB for first messages, or from as much for later ones.

**Cost and limits.** A node that stalls in a large message delays other large ones until its timeout. The budget does not cover the last valid report of each node, which the tracker keeps; so a compromised node that sends reports of 40 MB under many names can still exhaust its memory.

**Tests.** `TestMessageBudgetLimitsLargeMessagesOverAllConnections`. `TestRetainedReportsHaveAJointSizeLimit` is an expected failure.
