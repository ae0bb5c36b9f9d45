# Over 1.1 copies of a small release enter a site of a ring (open)

**Found by.** The lab scenario `network/slow-uplinks`, with 100 servers and 12 MB: 1.15 to 1.17 copies.

**Cause.** The metric counts every byte of a link, in transit too. The kernel's counters of all connections between sites, after one run in which 48 MB of pieces had to cross:

| Traffic | MB |
|---|---|
| Pieces, with their connections' handshakes | 49.6 |
| Retransmissions, after drops at the 5 Mbit uplinks behind the site links | 6.9 |
| 400 control and probe connections, mostly their TLS handshakes | 1.9 |
| The tracker, which the scenario restarts | 0.6 |

So the scheduler sends each piece about once. The handshakes and reports do not shrink with the release, so every limit on copies fails below some size, whatever is changed.

**Attempts** (measured, one run each, on a busy machine).

- The least queue budget, 48 KiB, exceeds the uplinks' queues of 31 kB. With 12 KiB, retransmissions stayed at 6.3 MB, and 1.147 copies entered a site. The drops probably come from new connections, whose first window is advertised before any clamp.
- With queues of 400 ms, almost nothing was dropped, and 1.117 copies still entered. No fix of the drops can therefore meet the limit.
- The post-quantum key exchange is about half of a handshake. It was kept.

**The same in `thousand`.** Its 50 MB put 1.052 to 1.118 copies into a site. Smaller fleets of that scenario, one run each on a busy machine, gave these figures for each site without the origin. A trace of every fetch showed that no piece entered a site twice.

| Servers, queue | Copies, at most | Retransmissions, MB | Control and probe connections, MB |
|---|---|---|---|
| 100, 50 ms | 1.045 | 1.5 to 1.7 | 0.5 to 0.6 |
| 350, 50 ms | 1.062 | 2.0 to 2.6 | 0.9 to 1.0 |
| 350, 200 ms, under heavier load | 1.057 | 0.1 to 0.2 | 1.8 to 2.0 |

The last column counts the connections that sent under 60 kB. A least queue budget of 20 KiB left the first row at 1.043 copies, and took 7% longer.

**Test.** `TestSmallReleaseCrossesARingAboutOnce`, an expected failure. It runs in the simulator, which models the handshakes and control messages, so that timing cannot change its result.
