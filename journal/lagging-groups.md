# Lagging racks in a split site

The latest changes in this entry were [taken out](reverted-speed-work.md).

A model analyzed this in two rounds. The first guessed the cause; the second [traced it](#the-traced-cause). All figures are measured unless marked.

## Problem

1,000 agents in 250 racks on separate machines (`many-racks --uplink-rate 40Mbit --size 400MB`, 2 ms round trips, MTU 8950) had a median of 1.11 floors, as simulated, but the last server took 1.35.

**Wrong guess: whole groups lag.** Single racks do, beside racks of the same group that import at the full rate. So the trees deliver the pieces to every group.

| Group | MB in/out of its fast racks at 72 s | Of its lagging racks |
|---|---|---|
| `s1/1/1/0/0` | Five at 336/291–303 | Six at 266–285/321–337 |
| `s1/1/1/1/1/1` | Six at 336/304–311 | Four at 249–275/318–335 |
| `s1/0/1/1/1/1` | Ten at 319–333/304–328 | None |
| The origin's | Eight at 324–343/258–314 | None |

Over all racks, imports and exports have a correlation of −0.69: the lagging racks are those with a full egress. They reach 0.98 of their rate once the others finish.

## First guess: delayed acknowledgements

This is read from the code; no connection was traced. A full egress delays the acknowledgements and requests of its rack's imports.
A receive window covers that delay only by growing, and grows only while the data meets no queue, which is rare when every source is 85% busy.
In a model of one flow with 8 ms of data queue, a reverse queue of 50 ms instead of 8 leaves 0.28 of the rate.

The scheduler chooses the source with the fewest running transfers for its quota. Transfers into a lagging rack are slow, so they make the fast racks look loaded, and the lagging rack's egress stays full.

## First attempts

One machine shows the same pattern more weakly. Each pair ran simultaneously, beside other work with a load average of 60 to 260 on 32 cores, so the figures are noisy.

```sh
bin/rackswarm-lab run many-racks --set topology.racks_per_site=36 --servers-per-rack 1 --uplink-rate 40Mbit --size 300MB
```

| Change | Racks | Floors of the last server without | With |
|---|---|---|---|
| A rack that lags its group's leader goes last, as a source and as an importer of new pieces | 22, 36 | 1.162, 1.386 | 1.110, 1.354 |
| The same against the upper quartile, and only as far as its exports exceed the mean. Commit `0fd5332a` holds it. | 48 | 1.186, 1.203 | 1.284, 1.248 |
| A window covers the part of the reverse queue that exceeds the data's: a prototype | 22, 36 | 1.162, 1.386 | 1.141, 1.323 |
| The same bound, as commit `40d19a9b` holds it | 36 | 1.303, 1.146, 1.137 | 1.378, 1.156, 1.164 |

The larger windows caused two to four times as many drops in all five pairs.

The first row is the most promising. But its form with the upper quartile failed the simulated test of a site that triples: 1.46 floors against 1.38, with a limit of 1.4. The second row's form passed it.
Variants ranged from 1.17 to 1.46 in that test over three seeds, so that failure may be noise.

## The traced cause

64 racks of 4 servers ran on separate machines at the rates above, and each agent logged every active connection twice a second. The last server took 1.223 floors.

| Racks | Share of the uplink in / out | Active import connections | Window of one | Its round trip |
|---|---|---|---|---|
| The ten last | 0.77–0.83 / 0.90–0.95 | 8–11 | 18–25 KB | 26–31 ms |
| Four leaders | 0.94–0.95 / 0.84–0.86 | 17–19 | 18–21 KB | 27–33 ms |

The counts are half the log lines per second, which overstates briefly used connections.

**The first guess was wrong:** lagging racks have no longer round trips. They have fewer connections. A rack's budget of 48 KiB is less than the two segments that each connection may always have in flight, so a busy link is shared per connection.
A leader must collect rare pieces from many sources, whereas any source can supply a lagging rack, which therefore keeps a few. So a lag grows.

## Simulating it

`simulate --mtu` runs the product's window controller, and queues its acknowledgements and probes. With `--mtu 8950 --host-round-trip 2ms`, the 250 racks take 1.387 floors, where 1.35 were measured and ideal windows gave 1.12.
It has no token bucket and drops no data, and is somewhat pessimistic. Its results vary by several hundredths between seeds.

Each change alone, simulated with 200 MB and two seeds:

| 48 racks of 4 | Floors |
|---|---|
| No change | 1.202, 1.208 |
| A source cost from the egress queue delay | 1.238, 1.226 |
| A source cost from exports less imports | 1.218, 1.186 |
| Three times the cost of a new supplier | 1.186, 1.201 |
| `GroupBudgetGain=1` | 1.189, 1.200 |
| Windows grow over the whole reverse queue | 1.192, 1.182 |

Source costs do nothing, because nearly every egress is at its quota and there is no choice.

| 36 racks of 3 | Floors |
|---|---|
| No change | 1.246, 1.180 |
| No minimum of two segments; also with fractional windows | 1.196, 1.191; 1.148, 1.169 |
| A budget that grows with the egress queue | 1.151, 1.203 |
| A lagging rack prefers new suppliers | 1.168, 1.157 |
| **A lagging rack has a smaller export quota** | 1.153, 1.157 |
| A lagging rack has up to 8 budgets | 1.128, 1.122 |
| **The same, while its queue is at most 1.5 times the leader's** | 1.134, 1.149 |
| Both bold rows (commit `3aaafbc0`) | 1.122, 1.127 |

The condition on the queue is for a rack that lags because it yields to a service.

## On separate machines

64 racks of 4 servers, one run each:

| Variant | Median server | Last | Drops |
|---|---|---|---|
| No change | 1.101 | 1.223 | 2,039 |
| Up to 8 budgets | 1.102 | 1.112 | 10,427 |
| The same, and a quota that falls with exports less imports | 1.105 | 1.131 | 9,300 |
| Both, new suppliers, and no condition on the queue | 1.092 | 1.102 | 9,310 |
| A budget of up to 384 KiB (commit `c75e23e3`) | 1.095 | 1.115 | 8,276 |
| Up to 512 KiB, from a smaller lag, with a queue of twice the leader's | 1.092 | 1.099 | 14,529 |

The price is longer queues: four to five times as many drops for the variants nearest to the final one.

One machine, with a fifth or more of its CPU time stolen, ran one pair each with commit `3aaafbc0`:

| Racks × servers, MTU, release | Without | With |
|---|---|---|
| 22 × 3, 8950, 150 MB | 1.143 | 1.110 |
| 36 × 1, 8950, 200 MB | 1.169 | 1.096 |
| 36 × 1, 1500, 200 MB | 1.196 | 1.145 |

## The final form

Among 250 racks a few still lagged with a large budget, beside a long egress queue. Simulated with 2 servers per rack and 150 MB, once each:

| Change | Floors |
|---|---|
| A budget of up to 384 KiB | 1.222 |
| The variant with 512 KiB | 1.328 |
| **384 KiB, and a quota that falls with the square of the lag** | 1.155 |
| 384 KiB, and new suppliers | 1.162 |
| 384 KiB, and both | 1.158 |

Simulated fault tests then restricted the rule three times:

| Failure | Restriction |
|---|---|
| A throttled rack at 25 Gbit: 1.243 bounds against 1.164 | The budget is bounded in bytes, and an outpaced rack gets none. |
| Servers that accept no connections, in small sites: 6.18 floors against 4.49 | Only split sites use the rule. |
| An entry group that is cut off, four seeds: 1.37 to 1.98 floors against 1.28 to 1.56 | The rack's exports less imports must exceed the leader's: 1.29 to 1.57. |

The last restriction was added after all the other runs above. It was one of three candidates, and the only one that passed with the smaller quota in the test of a site that triples.
Those two tests vary widely: without the rule, each exceeds its limit for one of the other seeds tried.

A window now also grows over a queue of acknowledgements that exceeds the data's, within its unused budget. That removes the weakness of the first guess, but gains nothing here: nine simulated runs had a mean of 1.121 floors with it, and 1.128 without.
`service/peak` with one site and 300 MB slowed uploads by 1.63 to 1.66 with it and the budget, and by 1.59 to 1.80 without either, in three runs each.

## Not tried

- A service's latency in a split site, where the larger budgets apply.
- Windows below two segments on real sockets. They would remove the cause without longer queues, but meet delayed acknowledgements.
