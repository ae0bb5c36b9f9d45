# Rolling activation

## Problem

At most a quarter of a rack may reload its model at once. This must hold with every tracker down, a dead server must not block its
rack, and a release whose hook keeps failing must stop spreading.

## Options

| Option | Why not, or why |
|---|---|
| The tracker grants slots | Not built. It stops without a tracker, and two trackers would grant twice. |
| A coordinator per rack holds a semaphore | Not built. Its successor must rebuild the grants, and it needs leases and an election. |
| Time slots from the server's index | Not built. Hook durations are unknown, and clocks may be skewed by hours. |
| **Lanes, with mutual exclusion inside each** | Chosen. A server asks 3 peers, and the only state is one bit in memory, which a crash clears. |

Lanes cost some utilization: a slow hook delays its 3 lane mates although another lane may be free.

## What failed

The first version raised its bit, asked all lane mates, and lowered the bit if a lower name had claimed. That is safe, but in a test with
one dead mate per lane only 1 of 6 servers reloaded within an hour (simulated, virtual time). Each query waited 2 s for the dead mate, so
the higher names had their bits raised 90% of the time, and the lowest name never saw them all clear. Burns and Lamport's algorithm
has a step that I had dropped as redundant: check the lower names *before* raising the bit. With it all 6 reload.

The first version also halted a server that had already switched and only needed to repeat its hook. With two failed servers in
the rack, restarting one repaired agent could then achieve nothing. Such a server now ignores failures.

## Halting

The first design asked the whole rack only after a lane mate had failed, to save 40 × 39 handshakes per rack. All lanes started at once,
so a hook that fails everywhere took down a quarter of every rack before any failure was known.

Slow start makes the rack one lane until a hook has succeeded there. A rack of 40 with 10 lanes and a hook of 5 s (simulated, virtual time,
`go test ./internal/service/activation -run 'SlowStart|FailingHooks' -v`):

| | Servers that load a bad release | Time for a good release |
|---|---|---|
| Lanes only | 10, one per lane (by construction) | 20.7 s |
| With slow start | 2 | 27.1 s |

Rejected: a fixed first server per rack, which needs no rack-wide queries but blocks the rack when that server is slow, is not a canary
or has a full disk. Also rejected: counting failures across racks, which needs a tracker or traffic between all racks. Canaries cover that case.

In the first version of slow start, halted servers kept claiming the one lane in order to check for failures, and so waited for each other.
They now count failures before they claim.
