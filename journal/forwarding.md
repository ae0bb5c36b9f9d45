# Forwarding from memory in a fast rack

## Problem

In `fast-racks --uplink-rate 25Gbit` the uplinks carried 2 GB/s, and each server received 1.1 GB/s. The imports outran the rack and left the 48 MiB cache unsent.
So 75% of an agent's uploads were read, hashed and encrypted again, for 0.39 of its 2.1 CPU s/GB. Killing two importers lost their backlog, and the rack took 1.11 copies.

All figures are measured on 24 cores of a virtual AMD EPYC, at load averages of 15 to 200. They are **single runs** unless a cell lists several. Differences in a total under 10% are noise.

## Options

A miss rate covers all uploads of three agents, those to the other rack included. The last column is the profile's share for loading missed pieces.

| Option | Misses | Agent, s/GB | Loading, s/GB |
|---|---|---|---|
| Only renewing a piece when its request is queued | 76 to 85% | 2.08 | 0.39 |
| Also recent pieces first, and imports cached four times as long | 58 to 61% | 2.14 | 0.32 |
| **Also imports that wait for the rack** | 18 to 22% | 1.97 | 0.12 |
| A cache of the last 100 ms, up to 144 MiB, alone | 70 to 74% | | |
| An earlier form of the wait, alone | 70 to 77% | | 0.29 |
| Those two together | 23 to 40% | | 0.12 |

We expected any one of them to be enough. But no cache holds a backlog that keeps growing, and the wait alone fails because two thirds of the cache hold pieces that came from the rack.
The large cache took an agent to 233 to 286 MiB. Under the heap budget it raised garbage collection from 0.02 to 0.11 s/GB. It was never committed.

The sender decides to wait, not the receiver: a receiver that is behind a slow sender would import less, and so give that sender still more to forward.
Only requests for new imports count towards the rate that enables the wait. Otherwise a server that joins late would idle the uplink while it catches up.

## Other changes

| Change | Result | Kept |
|---|---|---|
| No more stripes while imports wait | 25 to 53 download connections per agent fell to 9 or 10. | Yes |
| Workers instead of a goroutine per piece | Stack growth fell from 0.046 to 0.006 s/GB. | Yes |
| Eight waiting requests per write | Small writes fell from 0.063 to 0.013 s/GB in `fast-server`. | Yes |
| `TCP_NOTSENT_LOWAT` of 4 ms, up to 2 MiB | `fast-server --size 4GB`: 1.35 floors without, 1.26 and 1.27 with. The origin's sending fell from 0.95 to 0.73 and 0.78 s/GB. | Yes |
| Up to 8 concurrent loads instead of 4 | Not measured alone | Yes |
| No mutex around the writes to a file | 1.65 s/GB against 1.66 and 1.77 at 25 Gbit, and 1.89 against 1.70 to 1.89 at 10 Gbit. The earlier gain of 7% is not confirmed. | No |
| A Have per 8 MiB instead of 2 | Small writes fell by 0.01 s/GB, and misses rose. | No |
| No pacing | The origin's sending fell from 0.70 to 0.66 s/GB, which is not worth bursts into short queues. | No |
| No pacing, and 256 KiB of `SO_RCVLOWAT` | Receiving stayed at 0.18 to 0.19 s/GB. | No |
| The default timer slack | 1.87 to 2.10 s/GB | No |

## Result

Alternating runs of one commit with and without these changes and those of [the ramp-up](ramp-up.md), by `rackswarm-lab run SCENARIO --binary BINARY`:

| Scenario | Metric | Without | With |
|---|---|---|---|
| `fast-racks` | Floors | 1.25, 1.23 | 1.12, 1.14, 1.13 |
| | Agent, s/GB | 1.99, 2.00 | 1.70, 1.88, 1.89 |
| `fast-racks --uplink-rate 25Gbit` | Floors | 2.81, 2.72 | 2.18, 2.45 |
| | Agent, s/GB | 2.06, 1.93 | 1.66, 1.77 |
| | Agent, MiB | 195, 194 | 158, 153 |
| `fast-server` | Floors | 1.21, 1.18, 1.25 | 1.16, 1.26, 1.23, 1.16 |
| | Agent, s/GB | 1.17, 1.14, 1.24 | 1.21, 1.29, 1.35, 1.08 |
| `fast-server --size 1GB --storage disk` | Floors; agent, s/GB | 5.00; 2.05 | 5.16; 2.57 |
| 20,000 files of 10 KB to three agents, on loopback and disk | Seconds | 9.2, 7.6 | 7.0, 9.7 |

Simultaneous runs on slower links:

| Scenario | Without | With |
|---|---|---|
| `long`, 24 servers, 120 MB: floors; agent MiB | 1.42; 57 | 1.25; 55 |
| `fast-racks` at 1 Gbit, 450 MB: floors | 1.29, 1.64, 1.28, 1.21 | 1.36, 1.61, 1.31, 1.13 |
| `service/peak`, one site, 300 MB: floors of the spare capacity | 1.104, 1.099 | 1.100, 1.103 |
| Its upload slowdown | 1.67, 1.66 | 1.64, 1.64 |
| Its added p99 in ms, which here measures the busy machine | 94, 106 | 51, 160; 12.5 in a run by itself |

## What remains

The goals of 1.3 s/GB, and of 1.7 floors at 25 Gbit, are missed. No serial section was found: the cores are busy.
Of 1.87 s/GB in one profile, the five passes over each byte took 1.32: sending 0.35 with the lab's forwarding, decrypting 0.29, writing 0.28, receiving 0.20 and hashing 0.20.
Requests, control messages and the state machine took 0.17, and the remaining misses 0.10.
