# Slow ports, and racks and servers that join

The code that this entry describes was [taken out](reverted-speed-work.md).

**Problem.** Seven seeds of `target/small` missed the target. A model traced them with a dump of every window, port and neighbor list once a second.
All figures are simulated path bounds, at a scale of 8 unless stated. A range covers several seeds of the simulator; any other figure is one run.
The faults hit the busiest relays, so each change of the code also changes which servers fail. Single runs of a target differ by 0.1 or more for that reason alone.

## Causes

| Cause | Seeds | Change |
|---|---|---|
| Leases queued in a slow source filled another site's window for up to 20 s. Their timeout followed the link's latency, which they raised. | 305, 815, 1019 | Port limits (`portlimit.go`), reassignment, and a notice to other sites (`overload.go`) |
| A joining rack split its group, while a third of the nodes had the old membership. One rack followed two schedulers for 5 s. | 713, 815, 1223 | Members stay until their scheduler releases them. A standby with a newer membership takes over. |
| A new scheduler restarted every window at six transfers. | 305, 815 | It sizes them by the adopted capacity. |
| A fast rack counted as blocked because its waiter was slow or late. | 713, 815 | `sendsPromptly`, `hasFailedProbe` |
| A slow server that had never imported got its only peer suspected. | 815 | An unknown import delay counts as the target latency. |
| A sole holder supplied a late rack peer and another site through one port. | 1121 | `latePeerCost` |
| Bypass trials during the slow start of a long link | 713, 1019, 1223 | [Long links](long-links.md) |
| A late server and three sites need nearly all the egress of the origin's site. | 407 | Open |

## What each change gains

| Change | Case | Without | With |
|---|---|---|---|
| Hand-over (against `57610f47`) | A rack joins, and the scheduler learns of it 5 s late: the late servers | 1.33 | 1.09 |
| The same | The group splits too: the other servers | 1.32 | 1.10 |
| The request bias counts from a neighbor's join | 4 of a rack's 40 servers start 3 s late, unscaled | 1.156 | 1.078, in its first form |
| The same | At a scale of 8 | 1.238 | 1.175 |
| `latePeerCost` | A late server beside a sole holder | 1.30 to 1.31 | 1.06 |
| `hasFailedProbe` | One of a site's two racks is at 1%, ten seeds | 1.10 to 1.26 | 1.10 to 1.18 |
| `sendsPromptly` | The same | 1.10 to 1.34 | 1.10 to 1.18 |
| Port limits and reassignment | One of the origin's two racks falls to 1%, five seeds | 1.14 to 1.31 | 1.11 to 1.30 |
| The same | The busiest supplier of another site falls to 5% (1.26 at `57610f47`) | 1.12 | 1.11 to 1.12 |
| A slow or failing rack gets half of the origin's quota (`firstcopy.go`) | `small/407`: early servers; the late one | 1.32; 1.35 | 1.11; 1.56 |
| An outpaced rack is the last resort for offers | `small/305`, `1019` | 1.17, 1.18 | 1.16, 1.19 |

The last seven rows were taken after the changes to long links. **Beside those, port limits alone show no clear gain.** Before them, commit `48c1f176` as a whole took the other sites of 305 and 815 from 1.46 and 1.31 to 1.14 and 1.10.
The notice of a suspected source was never disabled alone, and may carry that gain. Removing the last two rules together took `small/407` to 1.62 at a scale of 32, where its test allows 1.3, so both stay.

[The manual](../docs/simulator.md#results) has ten new seeds: four met the target before, and seven do now. Of the seven traced seeds, 305, 713 and 815 do.

## What failed

None of these was committed.

| Attempt | Result |
|---|---|
| The importing site judges the ports of remote sources | It took slow start for overload: 1.04 to 1.05 copies on site links. The exporter also sees a port's local transfers, so it decides. |
| One limit for all peers of a port | The slow rack filled the four slots of the healthy origin: 1.55. The other peers now have a margin. |
| No limit for those other peers | The origin flooded the slow rack again: 1.14 to 1.32 |
| Four overdue transfers show an overload | A healthy uneven star took 1.19 to 1.26 instead of 1.14 to 1.18. With an evidence of 18 a plain star still took 1.11 instead of 1.07, so it is 32, and a saturated uplink exempts its ports. |
| Reassign the leases of a seed, and mark each connection's oldest as late | A sole holder's site imported 1.05 to 1.08 copies instead of 1.02 |
| Tell other sites of a silent source, and cancel without a current report | Stalled agents: up to 1.23 copies |
| A joining server does not import for 6 s | It took 1.27 instead of 1.09, since its peer then needs two ports' rate |
| A joining server fetches the newest pieces from a lag of 2 GiB | No change |
| A neighbor's lead since its join lowers the requests too | Two servers recorded different lags and both slowed down: 1.26 instead of 1.16 |
| Six or eight neighbors, with eight requests | A rack of 40 took 1.27 and 1.33 instead of 1.17 |

Several simulator tests have one seed and a limit inside their spread. At `57610f47`, `TestSlowHubIsBypassed` and `TestSlowerSitesLeaveTheOriginToItsOwnRacks` each exceed theirs for three of five seeds.
So a pass of those shows little, and the thresholds above were compared over five seeds. `TestSiteRecoversAtOnceWhenOneOfItsTwoRacksBecomesSlow` now passes, but one seed of five takes 1.30.

## What remains

- **A server that joins a slow or paused sole holder cannot meet both limits.** If the holder has a share *h* of the release and a share *r* of the rate, it supplies at most 1.2 *r* in time, and the rack imports the rest of *h* again.
  That exceeds 0.15 copies whenever *h* > 0.15 + 1.2 *r*. The product imports again below a quarter of the rate. At a quarter it keeps one copy, and the server takes 4.05 bounds, as it did before.
- When 30 of 40 servers start late, the rack takes 1.26, and 1.20 at a scale of 4. Some early servers lose a second before the join, while most of their neighbors are down.
- A rack of 40 without faults takes 1.07 unscaled, 1.08 at a scale of 4 and 1.17 at 8, where a node has only eight requests.
- If every rack of the origin's site supplies a late peer, they still export: 1.30.
- In `small/25` a split leaves one healthy rack beside the origin to supply the other group: 1.29.
- `small/611`, `1019`, `1121`, `1223`, `2001`, `2005` and `2011` miss with the final code, and those runs were not traced. 611 and 2005 met the target before.
