# Assigning imports within a site

Figures are floors, or multiples of the network's bound where that is larger. *Simulated* means 4 × 3 racks at the `wide` rates. Commit `3abcfed` holds the first design.

## Problem

The first design put windows on uplinks and site links only, and assumed that a core origin feeds nine receivers. With an origin port of one uplink it sent
every piece six times, and took 6.1 floors. Slow server ports took 3.2 to 4.0, and a sole holder with a slow port did not finish in 10 minutes (simulated).
Fixed timeouts cancelled healthy transfers on busy servers, and a mistaken penalty lasted 20 s.

Two findings of that design still hold. Latency cannot tell which end of a transfer is the bottleneck. And a rack that takes more than its share of the site's new pieces must send each twice:
the baseline was unstable in that way, and took 2.72 floors on a chain (measured).

## Options

| Option | Why not |
|---|---|
| One scheduler for the fleet | No offers are needed, but all control traffic crosses one uplink, and a cut site link splits its view. Not built. |
| One leader per rack | Importing a piece once per site then needs static stripes, which [lost](cross-rack-policy.md). Not built. |
| Estimate whether a source has spare capacity | A fast origin looks full whenever its receivers queue. Rarest-first needs no estimate: a first copy is lacked by everyone, so it always wins. |

## What each rule gains

`go test ./test/simulator -run TestEachRuleGains -v` prints these (simulated, one seed, mostly 4 servers per rack and 40 MB, so fixed costs weigh more than on `wide`).

| Rule | Scenario | With | Without |
|---|---|---|---|
| Rarest piece first | `origin-one-uplink` | 1.218 | 4.294 |
| Port and site link windows | `origin-two-uplinks` | 1.157 | 2.100 |
| Egress windows | `chain` | 1.245 | 1.395 |
| Ingress keeps its peak | `rate-change` | 1.134 | 1.170 |
| Queue follows the remaining time | `slow-ports` | 1.321 | 1.482 |
| Queue and timeouts follow stalls | `stalled-agents` | 1.527 | 1.664 |
| Scarce rack is not the site's copy | `sole-holder` | 1.387 | 1.883 |
| Racks share the new pieces | `slow-uplinks` | 1.231 | 1.267 |
| Offers are requested early | `wide` | 1.169 | 1.192 |
| Sources are paired with importers | `wide` | 1.079 | 1.092 |
| Congested racks add importers | `slow-ports` | 1.321 | 1.355 |
| Slow ports keep requests in flight | `slow-ports` | 1.321 | 1.466 |
| Overloaded sites are bypassed | `star-leaf` | 1.211 | 1.482 |
| Distant sites compete on latency | `star-leaf` | 1.176 | 1.216 |
| Duplicates wait | `stalled-agents`, copies | 1.053 | 1.146 |
| Late transfers are replaced | `senders-throttled` | 1.317 | 2.461 |
| The last transfers are replaced sooner | `senders-throttled` | 1.319 | 1.353 |
| Standbys take over | `scheduler-killed` | 1.136 | 1.669 |
| Large content yields | `urgent` | 0.052 | 0.102 |
| Plain receivers yield | `missing-base` | 0.370 | 0.430 |
| Last pieces are announced at once | `fix` | 0.034 | 0.068 |

These have no parameter, and were removed from a copy of the code. `TestScenariosMeetLimits` and the cases above cover them.

| Rule | Scenario | With | Without |
|---|---|---|---|
| Subscribers of a sole holder choose at random | `sole-holder` | 1.39 | 2.15 |
| Pieces that a sole seed exports return to its rack | `sole-holder` | 1.39 | 1.78 |
| An ingress window is at least the uplink's egress rate | `sole-holder` | 1.39 | 1.64 |
| A distant site shares the window of the first link | A star with two slow links | 1.13 | 1.25 |
| A rack that is behind takes no share of new pieces | `uplink-tenth`, the other racks | 1.092 | 1.124 |
| Offers of a core or scarce source go first | `uplink-tenth`; `wide` | 1.092; 1.075 | 1.116; 1.091 |
| A suspected source sends only what no other has | `senders-throttled` | 1.13 | 1.18 |
| Neighbors at fixed distances, instead of a de Bruijn graph whose collisions gave some servers 5 subscribers | `slow-ports`, 40 per rack | 1.22 | 1.29 |

The rules for liveness have traces instead: a stalled site asks every site, an idle rack imports an overdue piece again, and a rack waits for its members' reuse.
So has the wait of a leader without followers under a cap, which keeps two leaders from doubling it.

## Wrong guesses

| Guess | Result (simulated) | Now |
|---|---|---|
| A receiver whose source is slow has room in its window | The window fills with slow transfers and shrinks. When the origin's port fell to a tenth, its own site never turned elsewhere: 1.55. | Ingress forgets its peak four times more slowly than a source does, and an origin never counts as its site's copy: 1.13 |
| An idle rack shows that a neighboring site is overloaded | A rack that never had a fast source does not know that it is idle: 3.2 behind a hub of one rack | The hub counts what it sends and receives, and says so: 1.13 |
| Any rack with room may import an overdue piece again | A chain took 1.15 instead of 1.19, but with 1.3 copies into a site | Only an idle rack, with nothing new to import |
| An overloaded site should import overdue pieces again | With 25 sites of 10 racks, each site's duplicates overloaded the next: 1.52, and 9 copies into a site | Its linked sites bypass it, which is enough for a star |
| The overload flag may clear | The hub alternated: 1.57 | It lasts for the content: 1.12 |
| A lease is late by its rack's mean latency | Behind a slow site link every import was late, and was cancelled: 1.6 to 2.0 | By the slowest shared link of its path: under 1.3 |
| Heartbeat margins should grow with a member's stalls | Stalled importers held their windows: 1.70 against 1.57 | Suspicion stays fast, and only duplicates wait |
| A short queue ends sooner | 250 ms throughout: chain 1.21, origin in a rack 1.23 | Longer until the last seconds: 1.17, 1.20 |
| Only an active content has offers to decline | An offer of a finished manifest stayed in flight, and made the next manifest yield for 10 s (measured too) | Every content declines its offers |
| A throttled server delays only itself | Its adopted leases filled and collapsed its rack's window: 1.47 | Transfers of a suspect leave the windows: 1.13 |

## Removed

Commit `eca6908` holds both.

| Rule | With | Without |
|---|---|---|
| A scheduler behind a slow uplink hands over. In severe cases a standby's timeout does that anyway. | 1.16 | 1.14 |
| Offered pieces are chosen at random, so that two exporters differ | Chain 1.198, `wide` 1.075 | 1.182, 1.081 |

## Costs

- A fast core origin first sends distinct pieces, up to 2,048 ahead. Servers write less sequentially, and the racks of its site relay instead of all fetching from it.
- A star with the origin at a leaf reaches 1.18 only with about 2 copies into the hub. Its racks would otherwise each send 1.33 copies.
- A rack without the delta base yields, and finishes at 0.8 to 0.9 instead of 0.75, so that the others finish at 0.35 instead of 0.39.
- The code did not shrink much: 4,300 lines against 4,400, of which 350 were the trees. It gained streaming, deltas and channels.

## Random networks

`sweep --count 200 --first-seed 5001` gave a median of 1.070, a 95th percentile of 1.100 and a maximum of 1.206 bounds. Tuning used seeds below 1,000.
One slow uplink bounds most of them, so they found little. The faults above came from the same networks with their rates moved closer together.
6,000 further random fault schedules passed.

## Kept from the first design

- With queues of 400 ms, holding leases in the importer gave 1.15 to 1.17 instead of 1.21 to 1.23 (measured), but slowed a sole holder. Commit `a119976` holds it.
- Random faults found peers that claim every piece and deliver none, and time owed under a cap that had been lifted. Their seeds are regression tests.
