# Random mixes of conditions

Each rule for real networks was tuned on one condition. `rackswarm-lab run mix/SEED` combines them at random, on 14 to 26 servers with uplinks of 23 to 43 Mbit.
Figures are measured, one run each, on four cores. They are the worst server's time over its own limit. The allowed value is the highest target among a seed's conditions.

"First" ran alone, at `f1c95f2a` up to seed 14, and at `29575bb9` from seed 15 and after a semicolon. The hypervisor took 22 to 28% of the cores in seeds 4, 5 and 7, and up to 11% in the others. "Last" ran at `99d51d93`, two at a time.
In the first runs of seeds 5, 7 and 8 the release had only 39 to 120 pieces, so the generator now makes at least 150.

| Seed | Network | Conditions | Allowed | First | Last |
|---|---|---|---|---|---|
| 1 | Mesh of 4 | One rack label, slow ports | 1.5 | 1.12 | 1.27 |
| 2 | 2 sites | A mislabeled server, mixed ports | 1.3 | 1.21 | **1.36** |
| 3 | 2 sites | 20 ms, late servers | 1.2 | 1.12 | 1.13 |
| 4 | Chain of 4 | 20 ms, 0.01% loss, a mislabeled server, hidden routers, slow ports | 1.3 | **1.43** | **1.36** |
| 5 | Chain of 4 | 10 ms, jitter, one rack label, hidden routers, 1 MiB | 1.5 | 1.48 | 1.34 |
| 6 | Mesh of 3 | A mislabeled server, mixed ports | 1.3 | **2.19**; 1.21 | 1.20 |
| 7 | Spine | Unlabeled pods, mixed ports, 1 MiB | 1.5 | **1.81; 1.52** | **1.504** |
| 8 | 2 sites | 40 ms, 0.01% loss, jitter, hidden routers, 1 MiB, late servers | 1.2 | 1.18 | 1.18 |
| 9 | 2 sites | Hidden routers | 1.2 | 1.14 | 1.12 |
| 10 | 2 sites | 20 ms, 0.01% loss, mixed ports, late servers | 1.2 | 1.17 | **1.21** |
| 11 | Chain of 4 | Undeclared links, late servers | 1.3 | 1.20 | 1.19 |
| 12 | Chain of 3 | Slow ports | 1.2 | 1.17 | **1.32** |
| 13 | 2 sites | Own rack labels, mixed ports | 1.5 | 1.37; 1.29 | 1.32 |
| 14 | Spine | Unlabeled pods, one rack label, late servers | 1.5 | 1.40 | 1.40 |
| 15 | 2 sites | One rack label, hidden routers, address translation, 1 MiB, racks without the delta base | 0.99 | 0.84 | 0.90 |
| 16 | Chain of 4 | Undeclared links, one rack label | 1.5 | 1.18 | 1.20 |
| 17 | 2 sites | Slow ports, 1 MiB | 1.2 | **1.34** | **1.39** |
| 18 | Mesh of 3 | 80 ms, 0.1% loss, 20 ms of jitter, late servers | 1.2 | **1.23** | Not run |
| 19 | Chain of 3 | 10 ms, 1 MiB | 1.2 | **1.28** | **1.39** |
| 20 | Mesh of 3 | 1 MiB, late servers | 1.2 | **1.24** | **1.35** |
| 23 | Mesh of 4 | 1 MiB, late servers | 1.2 | Not run | **1.26** |
| 24 | Chain of 3 | 20 ms, jitter, undeclared links, own rack labels, 1 MiB, late servers | 1.5 | Not run | **1.81** |

So 10 of the last 21 runs miss their limit. Every run delivered the right bytes.

## Causes

| Seeds | Cause | State |
|---|---|---|
| 6 | The mislabeled server had a slow port, so its label stood although routers contradicted it. Two copies entered its rack. | Fixed |
| 4 | With hidden routers and ports slower than the uplink, no train shows a rack. 1.9 copies entered one. | [Open](labels.md#not-solved) |
| 12; probably 1, 2 and 10 | A regression for slow ports. Alternating and alone, seed 12 took 1.18 and 1.19 at `f1c95f2a`, and 1.23 and 1.30 at `99d51d93`. It took 1.26 at `29575bb9`; the changes in between that affect it keep transfers between sites on few flows (`6bef6c6f` to `409e1e30`), which slow ports cannot fill. That cause is inferred. | Open |
| 17, 19, 20, 23; probably 7 | A piece takes 0.2 to 0.4 s on these links, and the release has 150. The excess is 25 to 50 piece times; that it is the depth of the pipeline is inferred, not traced. It grew between the two runs. | Open |
| 24 | The late servers had their own labels, and were placed 3.7 s after their start. `report` also shows 36 s of yielding, on a path with jitter and no other traffic. Their shares were not separated. | Open |
