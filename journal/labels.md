# Labels as hints

Figures are floors, measured in the lab with real processes unless marked. The machine was shared, at a load of 50 to 260 on 32 cores, and the lab ran at a raised priority.

## Problem

The scheduler trusted `--site`, `--rack` and `--site-link`. Traffic inside a label is plain TCP without leases, so a label that is too wide sends several copies through each uplink.
One that is too narrow gives each server its own copy. The Helm chart's default rack is the zone, so the first case is the default on Kubernetes.

## Design

One origin surveys the fleet, and a pure function (`locality.Survey.Plan`) turns the results into a location for each member. A member whose label is wrong registers with that location, and `swarm.Node` uses it in place of the label.
The scheduler has no new rule, except that a pod is a group.

| Signal | Used | Reason |
|---|---|---|
| Routers on the path (TTL) | Yes | Exact, free, and independent of load. It is the only cheap sign of a pod or a transit site whose link is as fast as an uplink. Bridges and tunnels hide it. |
| Rate of a 30 ms train | Yes | The definition of a rack: far faster inside than outward. Busy hosts only lower it, and `TCP_INFO` tells whether the network was the limit. |
| Round trip | For site links only | Inside a site, the differences are below the noise of a host. |
| Order of addresses | As the order of the search | Racks with consecutive addresses need one probe for each server. It decides nothing. |
| Queueing delay during a rollout, and its correlation (RFC 8382) | No; not built | An empty queue does not show a fast path: the racks behind a slow site link would appear to be one. Busy ports queue like uplinks. It also needs the slow first rollout that it should prevent. |

Hop counts alone may split a label, but never join two: a VLAN can span racks. Two whole labeled racks join only as a pod, since one train cannot tell an uplink as fast as a port from none.
A split label becomes a pod if the site has others, so a wrong split costs no copy on the labeled uplink.

A central surveyor was chosen over evidence that every node publishes. It can ask adaptively, keeps trains off each other's ports, and changes no membership entry in a correctly labeled fleet.
Caps apply to measured racks, because they exist to protect links. With one label for three racks and a cap of half an uplink, each uplink carried 0.48 to 0.51.

## Results

36 to 39 servers (20 in the chain), 50 Mbit, 100 MB, the first rollout of a new fleet. "Labels" is the same binary with `--trust-labels`, one run.

| Scenario `labels/` | Labels | Survey | Routers hidden |
|---|---|---|---|
| `one-rack` | 4.04 | 1.11, 1.11, 1.10 | 1.12 |
| `own-rack` | 4.22 | 1.12, 1.11, 1.10 | 1.11 |
| `wrong-rack` | 1.83 | 1.11, 1.11, 1.10 | 1.11 |
| `wrong-site` | 2.14 | 1.10, 1.11, 1.10 | 1.11 |
| `chain` | 1.59 | 1.21, 1.22, 1.21 | Not run; undetectable without delay |
| `spine` | 4.35 | 1.22, 1.21 | Not run; undetectable |
| `spine-pods` | | 1.21, 1.21, 1.21, 1.20 | Not run |

- The survey ended 1 to 3 s after the agents had started, and so before `publish`. With `publish` started together with the agents, `one-rack` took 1.19 and `own-rack` 1.26; with hidden routers 1.45 and 1.20.
  The 1.45 is 7 s of survey: its trains across uplinks wait behind the rollout's plain TCP.
- At 1 Gbit with 1 MiB pieces, 1.5 GB, 9 servers and hidden routers: 1.07 for one label, for own labels, and for correct ones. Trains showed 3.5 to 6.2 Gbit inside a rack and 1.2 across, so the ratio of 3 is near its limit there.
- `cloud` took 1.16 and 1.16 with the survey, and 1.18 and 1.16 without. 24 machines in racks of their own under one label: 1.18 and 1.20. No server was moved.
- `service/peak` (two sites, 400 MB, at a load above 300) slowed uploads 1.88 times with the survey, and 2.06 times without. Its labels are right, so no train is sent.
- 13 generated networks (1 to 4 sites, racks of 1 to 7, 20 to 100 Mbit, seven kinds of wrong labels, no declared links): the 8 routed ones took 1.08 to 1.24. The 5 with hidden routers took 1.27 to 1.53.
  Each of those had a rack of one server, which a train cannot tell from a slow port, so its label stands.
- 10,000 mocked servers in 1,000 racks under zone labels need under 4 probes each, in under 15 rounds. No real fleet above 39 wrongly labeled servers was run.

## Pods

| Simulated | 3 pods of 4 racks | Origin at one uplink | 3 pods of 20 racks |
|---|---|---|---|
| Groups of at most 12 racks | 1.14 | 1.13 | 1.80 |
| **A pod is one group, up to 48 racks** | 1.14 | 1.13 | 1.22 |
| Every pod also takes any stripe from the entry group | 1.19 | 1.20 | 1.25 |
| A full mesh, with the seed not reserved (commit `870c3337`) | 1.11 | 1.12 | 1.18 |

The mesh won in the simulator and was landed, and then lost with real processes: 1.19 to 1.32 against 1.21, and 1.48 against 1.24 with the slow origin. It was removed.
Three guesses did not help it: equal queue budgets for all sources (1.24), preferring the origin's offers (1.22, 1.25), and one window for the pod's spine link (1.24).

So `spine-pods` misses its limit of 1.2 by 1%, at any load. What stands between 1.21 and the 1.12 of pods that are labeled as a star of sites: the trees send one copy out of each pod, so the acknowledgments take 3% of each spine link, and a piece's three hops add about 0.5 s at each end.
A fast origin could supply every pod itself, but its export quota follows its own recent rate, and stays at about one copy.

With pods in two sites, the other site imported only from the pods, whose spine links were full: 1.37. It now imports from a seed at the spine too: 1.19 (simulated).

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A path is near if it is twice as fast as the median far path | Concurrent trains slowed the far paths to a third, and at a load of 400 two racks were joined | The 90th percentile |
| Four chunks make a train | On a starved host, slow start looked like a saturated link | It lasts until six chunks have waited, or 300 ms |
| Each set can be compared with 24 others at once | 89 trains crossed the uplinks in one round | Widths of 1, 3 and 12, within a site first |
| Three far paths may split a label | 3% of correctly labeled mock fleets were split, with a third of all trains slowed at random | Each is measured twice: none of 500 |
| Slow paths of sole nodes need no repetition | A lab test failed once: a server whose two trains were slow stayed alone | They are repeated, except in a flat site with one cluster |
| A failed probe can be retried within the search | By reading: a dead server would delay each round by a timeout | Retries run once the result is out |
| One wide search suits every flat site | 11 trains for each of 10,000 mocked servers, of which three in five have slow ports | Larger sets join first: under 4 |
| A server with a slow port is just another member of its label | A model that tested the product saw two servers swap sites on a flat network; 37% of mock fleets had a wrong placement | Such servers are no evidence, and a site changes only with far paths: none of 1,000 |

## Not solved

- A spine or a chain without delay whose routers are hidden. That needs concurrent trains.
- A whole rack with a wrong site label is moved only if the routers are visible. One generated network then took 1.15 instead of 1.23.
- The survey does not dial back, so a site that admits no connection keeps its labels, unless the surveyor is in it.

No test was replaced.
