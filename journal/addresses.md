# Advertised addresses

## Problem

A node advertised the local address of its first tracker connection, for good, and nothing checked it. Four failures followed, each reproduced:

- An origin on the tracker's host, which Debian resolves to 127.0.1.1, advertised 127.0.0.1. It showed as ready, and no rollout started.
- A node kept an address that its host had lost, or that only the tracker could reach.
- A node that restarted without a tracker had no address at all, so empty peers could not fetch from it.
- With a silent first name server, a lookup took 5 s inside a dial timeout of 3 s, and the node never connected.

## Options

| Option | Why it lost or won |
|---|---|
| The tracker dials each node back | It is on the origin's host in the first case and on the management network in the second, so it confirms both bad addresses. |
| Peers report failed dials to the tracker | Nothing dials an origin before a rollout, a dead node looks the same, and the node learns of no better address. |
| **A node asks peers to dial it back** | It needs no tracker, tells a dead peer (no answer) from a bad address (an answer), and can try the node's other addresses at once. |

A check is two TLS handshakes. If every server of a 40-server rack asked each site at startup, the handshakes would take a visible share of a slow uplink,
so a rack makes one such check per tick, and none while it downloads. An origin always checks, since it is the only source of a new release.

A node never returns to an address that it left because of a failure, until its interfaces change. Otherwise two peers that each reach only one of its addresses would make it alternate.

For name lookups, a longer timeout would still add 5 s to every dial of a peer that advertises a name. The lookup instead outlives the dial, and the last answer serves while a new one is pending.
