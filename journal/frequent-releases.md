# Frequent releases

## Problem

Each commit replaced a server's target, and the server dropped its download. A model's review found that a rack activated nothing for 75 s (9.4 floors) while
12 releases arrived 0.75 floors apart, although its uplink carried 9.3 copies. A rack at half rate starved while every command succeeded.

*Staleness* is the time from a publication until a server runs that release or a later one. The target is 2.4 of the server's own transfer times.

## Options

These were reasoned through, and only the last was built.

| Rule | Worst staleness | Why not |
|---|---|---|
| Never abandon | 2 transfers | An urgent fix waits for the release that it fixes. |
| Abandon once after each activation | 3 | The release that waited for a whole transfer is overtaken just before its end. |
| Abandon unless half is done | Unbounded | Intervals below half a transfer still starve. |
| Pin whenever the record says that the predecessor was unfinished | 2 | One straggler anywhere would stop every urgent fix from overtaking. |
| **Abandon only a release that the server began while it was up to date** | 2 | |

A property test checks the bound for random intervals.

- **One release per rack.** Servers finish some milliseconds apart, so a commit between them would split the rack, and halve both rates. A server joins the release that is furthest along on its neighbors.
  During a download it changes only to an earlier release: a slow port that followed the furthest download would starve again.
  A new agent first took the newest release, since it could not know whether a replaced one had had a plan. The record now says so.
- **Origins.** "Keep what peers have read lately" needs no protocol, but a slow rack of another site reads from its own site until that deletes the release.
  Leases from every server cost a connection each. So the origin asks the trackers once a second whether a server still downloads it.
  An open replica cannot be evicted, and would make `publish` fail on a small disk, so the release is served closed, as cache, with its delta coders.
- **Grants.** Two more ways to starve: a newer grant cancelled the running hook, and slots went to the servers in a fixed order.

### Plans

A replaced plan has neither steps nor a rollback any more, so no server may finish its release. A stream of `deploy` commands therefore activated nothing.

| Design | Why not, or why |
|---|---|
| Servers pin a release with a plan | It reaches servers without its bakes, and nothing rolls it back. |
| The record holds a queued plan, which the controller starts | It needs no running command. But the active release would change without a signed record in a second way, for every reader of a record. |
| The command stages its release, waits, and then commits its plan | Built, in commit `89aefb8b`, with a staleness of 2.20 to 2.25 floors. Recorded histories showed that `deploy` then took effect twice: one that timed out had discarded another staged release, and left its own. |
| **The command uploads, waits, and then commits** | One record, as before. The servers and the controller are unchanged. |

The waiting commands all commit when the plan ends, so the oldest could win. Each therefore waits for one rollout only, and a later one replaces it. It also leaves 250 ms to each later publication, so that this is rare.
As for `publish`, the first replacement overtakes at once, and only a rollout that has overtaken or waited is pinned. Without `Plan.HasWaited`, every second plan would be overtaken, with a staleness of three transfers.
A plan that has halted, is paused or has stalled for 10 s ends the wait, since the next `deploy` is then probably its fix.
Its rollback does not: a model's test showed that the failed plan's command otherwise ended as `superseded`, so a pipeline missed every bad release of a stream.

### The first download of a stream

The longest time without an activation is 1.9 floors in the review's case, whose generic limit is 1.3. The second release arrives after 0.75 floors, and overtakes the first.
**That limit conflicts with overtaking at once**, since a server cannot tell that release from a single urgent fix. By arithmetic:

| Rule | Longest time without an activation, in transfers | Delay of an urgent fix |
|---|---|---|
| **Overtake at once** | Up to 2 | None |
| Finish a download that is 70% complete | 1 in that case, but up to 1.7 at a shorter interval | Up to 0.3 transfers, and the hooks of the release that it fixes |
| Finish one that is 23% complete | 1.23, which is 1.3 floors | Up to 0.77 transfers, and those hooks |

Either threshold also activates a release whose fix is already published. The staleness meets its target without one.

## Results

Measured once each, with 25 MB, 50 Mbit uplinks (a floor of 4 s, a transfer of 4.3 s), two racks of three, and a load average of about 30 on 32 cores.

| Stream | Before | Staleness in floors | In own transfers |
|---|---|---|---|
| 12 releases, 0.75 floors apart | Nothing until the end | 2.17 | 2.0 |
| 50 releases, 0.1 floors apart; `--retain-releases 1` everywhere | | 2.22 | 2.1 |
| 10 releases, 1.5 floors apart; a rack at a quarter of the rate; `--retain-releases 1` | | 8.67 in that rack | 2.0 |
| 25 light fine-tunes, 0.2 floors apart | Nothing until the end | 0.55 | 23 of 25 were activated, as deltas |
| 30 releases, 0.3 floors apart; racks of four, one hook of 0.5 s at a time | | 2.25 to 2.65 | Two transfers and the rack's hooks |
| The same without hooks; an empty server joins after 7 s | | 2.67 in its rack for one round, then 2.19 | 2.5 |
| The same, once that server joins its rack's release (load average 250) | | 2.25; the new server is active 3.4 s after its start | 2.1 |
| `operations/release-stream`: 3 sites, one rack at half rate | | 2.41 in the others | |

Streams of `deploy --bake 0s`, measured in the same setting. The first two rows of figures alternated under a load of 50 to 330; the others ran later, under 350 to 650.

| Design | Stream | Staleness in floors |
|---|---|---|
| `575d27ee` | 12 releases, 0.75 floors apart | 9.45, 9.52, 9.50: nothing before the last |
| Staging | The same | 2.20, 2.25, 2.20 |
| Waiting, where a command that arrived just after a plan's end superseded the waiting ones, and was not pinned | The same | 2.12, 2.75, 2.87 |
| Waiting, now | The same | 2.05, 2.07, 2.35, which is up to 2.2 transfers |
| | 30 releases, 0.2 floors apart | 2.37 |
| | 20 releases, 0.4 floors apart; one hook of 0.1 s at a time | 2.65: two transfers and the rack's hooks |

Each uplink carried 1.04 to 1.07 copies for each activation, besides the one overtaken download.

## Costs

A second urgent fix waits for the first, and for its hook. Under `deploy` it waits for the bakes too, unless it passes `--replace`, and its command must keep running. Each waiting upload takes space at the origin.
A plan ends with its slowest rack, so in a stream of plans that rack sets the staleness of all.
The first activation of a stream takes up to two transfers, because of the overtaken one: 15.2 s with a floor of 8 s in the review's case, and then one every 8.6 s. Its 11 replaced commands still end as `superseded`.

A rack can carry two releases for one round in two cases, neither of which was measured. A server starts when its rack's release has left the record's past rollouts.
Or a commit falls between two servers' activations of the newest release, so that only one of them pins it.
