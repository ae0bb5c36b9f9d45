# Lagging racks in a split site

This is unsolved. A model analyzed it, and tried two changes, of which neither is kept. All figures are measured unless marked.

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

## Probable cause

This is read from the code; no connection was traced. A full egress delays the acknowledgements and requests of its rack's imports.
A receive window covers that delay only by growing, and grows only while the data meets no queue, which is rare when every source is 85% busy.
In a model of one flow with 8 ms of data queue, a reverse queue of 50 ms instead of 8 leaves 0.28 of the rate.

The scheduler chooses the source with the fewest running transfers for its quota. Transfers into a lagging rack are slow, so they make the fast racks look loaded, and the lagging rack's egress stays full.

## Attempts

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

## Not tried

- Any of these changes on separate machines, or on an idle one.
- Fewer connections out of a rack. Each keeps at least two segments in flight, which take 3.6 ms at 40 Mbit with an MTU of 8950. A run with an MTU of 1450 would show how much that explains.
- A source cost from the queue delay of the rack's egress, which the scheduler already measures.
- A lower `GroupBudgetGain`, and the origin's spare rate for lagging racks.
