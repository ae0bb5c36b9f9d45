# A refused node repeated its handshake too often

**Found by.** The lab scenario `faults/wrong-credentials`, which also fails at `8f8b83b`.

**How it showed.** An agent with another fleet's certificate received 145 to 162 kB in 55 s, against the scenario's limit of 128 KiB. It got no release data.

**Cause.** It dialled the tracker 1.6 times a second, as after any lost connection, and received the tracker's part of a TLS handshake each time.

**Fix.** After a refused certificate, a node waits for the longest reconnection delay, one second. A longer one is unsafe: a tracker that starts relies on hearing from every node within that time.

**Cost.** Once the credentials are right, the node connects 0.2 s later on average.

**Tests.** `faults/wrong-credentials` and `TestRefusedNodeReconnectsAtTheLongestDelay`.
