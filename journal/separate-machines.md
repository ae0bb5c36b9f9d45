# Running the lab on separate machines

## Problem

One machine shares its cores, disk and clock among all agents, so it can hide or invent bottlenecks. A run on hundreds of machines
needs the same topology, faults and checks, and the lab should not need a way to execute commands remotely.

## Choice

Every machine runs the same command with its own index. The steps' triggers become fixed times from a common start, so the labs never
communicate, and a fault that cuts the network cannot break the measurement. The price is that a step cannot depend on the fleet's state
(`@schedulers`, real progress), and that every `wait` takes its full length. Routers have their own machines, since a link's limit applies to the sum of its flows.

## Results

Measured once each on 30 virtual machines (one core per server, four per router; their processors differ), with 100 Mbit uplinks and an
early, uncommitted version of the swarm. Every server that activated had correct bytes.

| Sites × racks × servers | Release | MTU | Faults | Floors | Copies into / out of a rack | Busiest machine |
|---|---|---|---|---|---|---|
| 3 × 2 × 3 | 1 GB | 9000 | None | 1.041 | 1.006 / 0.59 | 0.47 of its cores |
| 1 × 1 × 25 | 600 MB | 1450 | None | 1.060 | 1.002 / 0.00 | 0.51 |
| 3 × 2 × 3 | 1 GB | 1450 | `faults/combined` | **1.712** | 1.038 / **1.39** | 0.43 |

The last run missed its limit of 1.5. With a site link cut, one rack of the transit site sent at its uplink's rate from shortly
after the urgent fix until the end, while other racks sent far less.

A fourth run failed before it began, because its start time had passed when the command reached the machines. Each of them refused to run, as intended.
