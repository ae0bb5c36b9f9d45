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
| Queue that a load of 350 ms builds | Where routers are hidden | It forms only at the tightest link of each flow, so it marks that link as a router would. |
| Order of addresses | As the order of the search | Racks with consecutive addresses need one probe for each server. It decides nothing. |
| Queueing delay of the rollout itself, and its correlation (RFC 8382) | No; not built | An empty queue does not show a fast path: the racks behind a slow site link would appear to be one. Busy ports queue like uplinks. It also needs the slow first rollout that it should prevent. |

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

A later trace agrees. Every pod advances at the rate of the entry group's rack, 87 to 88 of 91 pieces a second, and the rest is 0.3 s at the start and 1 s at the end. So the ratio is about 1.10 plus 1.3 s over the floor:
1.18 with one server in each rack, and 1.23 to 1.26 with two on four cores that were three-quarters busy. Three times the release took 1.18 on those. The origin's quota was not redesigned: its transfers wait in the receivers' windows like all others, so their latency does not show that it has spare rate.

With pods in two sites, the other site imported only from the pods, whose spine links were full: 1.37. It now imports from a seed at the spine too: 1.19 (simulated).

## Evidence that no port or busy host can produce

A model that tested the product found a server moved to another site, on a flat network with correct labels, in 1 of 10 histories. No fault was involved: some ports were slow in one direction only.
A chain of trains was then slow into such a server and fast out of it, which cut the network into clusters. Three slow paths, each measured twice, all ended at such ports, and stayed slow at every repetition.

A division now needs a trial. It takes the fastest train inside each cluster, and runs the same senders and receivers across, inside, across, inside and across. A fast train across joins the clusters, and a failed trial leaves the labels.
It is repeated after 2 s, 10 s, 2 minutes and 15 minutes.

| Fleets with a wrong placement | Before | After |
|---|---|---|
| Real processes: 14 servers on one switch, half with an egress of 30 or 100 Mbit | 4 of 20 | 0 of 20 |
| Mock: ports that are slow in one direction | 296 of 1,000 | 0 of 3,000 |
| Mock: a load starts or ends during the survey | 149 of 1,000 | 0 of 3,000 |
| Mock: a third of all trains is slowed at random | 0 of 500 | 0 of 3,000; 3 with three steps instead of five |

The trial costs 0.3 to 1 s, only where labels are contradicted. It replaced the three paths and their repetition, which saved about 2 s in a zone of 13 hidden racks.
Its first version required all trains across to be saturated. 8% were not, since the opposite train delays their acknowledgments, and each failure dissolved two racks. One in each step now suffices.

A later history found the opposite error. Behind policers with a bucket of 1 s, a train across was fast or slow by the bucket's level, and the best result counted: right labels were overridden in 5 of 10 rounds.
A near path between two labels is now measured again after a flow of 350 ms or 32 MiB, and only that result counts. It adds about 1 s where each server has its own label. A bucket that outlasts the flow can still mislead it.
The mock covers it. That history's script passed 7 rounds with the change, but also without it on idle cores, so real processes have not confirmed the fix.

## Hidden routers

| Option | Why it lost or won |
|---|---|
| Compare one train alone with the same beside others | Not built. It tests one boundary at a time: about 3 s for 13 racks, and 18 to 30 tests for five sites. |
| Random matchings of concurrent trains | Not built. A train that crosses a spine alone keeps its rate, and acknowledgments wait behind the other trains. |
| **Load every rack at once, and time TCP handshakes** | One attempt of 0.7 s covers a site. The kernels time the handshakes, so busy processes add nothing. Inside a pod the added delay was 0 ms, and between pods 13 to 130. |

A delay counts only if it ends with the load, in two attempts in a row, and exceeds four times the idle jitter. A pod needs a second one, since two racks without a queue between them also prove that the queue is not at their uplinks.
Only a network in which trains have shown uplinks without routers gets a load; a routed or flat one gets none.

For site links, the first version loaded all pairs and dropped a link whose delay was the sum of two others. Queues vary by half between attempts, so it kept one false link, and the chain took 1.49. By chance it could also drop a real one.
That result is now only a hypothesis. A second load runs on the suggested links alone, and a pair is unlinked if it then has a queue; in a mesh it has none.

What the load misses, in the lab:

- With spine links of two uplinks for four racks, one rack's flow often fills its own uplink, and that rack stays outside its pod: in 3 of 3 runs, one or two of 12.
- A chain with links of two uplinks was complete in one of two runs, and kept two false links in the other.
- A star is not found if its hub's uplinks are full. Its leaves then exchange pieces through the hub, which costs no copy on the links away from it.
- Full meshes of 3 and 4 sites got no placement and lost no link in 4 runs. With a tenth of all pings late by up to 20 ms, 1 of 400 mock fleets got a false pod before the limits for a queue were made absolute; that was not counted again.

## The end of a chain

A chain of five with the links of one uplink took 1.28 to 1.56, whether or not they were declared, and its links carried up to 1.2 copies. The survey was not the cause.
A trace of the schedulers showed the last site bypassing its healthy neighbor after about 15 s. It measured the lead of the origin's site as a set difference, and the origin gives its own site other pieces than the next one: 473 pieces, where the counts differed by 145.
The bypass then took half of the neighbor's link, and so confirmed itself. The lead is now a difference of counts.

| Alternating runs, 20 servers, 150 MB, 50 Mbit, 4 cores | Floors | Most copies on a link, with headers |
|---|---|---|
| `575d27ee` | 1.32, 1.31, 1.27 | 1.18, 1.18, 1.17 |
| `7e9bbe1f` | 1.25, 1.24, 1.23 | 1.06, 1.06, 1.06 |

That change alone gave 1.23, in one run. What remains: each transit site exports two copies through two uplinks, so acknowledgments limit it to 1.08. The origin's site also imports 0.1 copies back in the first 8 s, because the origin's export quota starts at its own recent rate.

## Sites that only dial out

Each pair of nodes learned separately that it needs a request, which cost 250 ms, or a failed transfer behind a firewall that rejects. A node now expects of a site what its last node did.
With address translation and a firewall that rejects, 16 servers, 80 MB at 40 Mbit and 40 ms, alternating: 1.24, 1.36 and 1.30 before, and 1.23, 1.25 and 1.23 after; 1.16 without a firewall. The two slow runs lost 28% and 17% of their cores to the hypervisor, so the gain is uncertain.
Announcing closed sites in the membership would also spare the first contact, about 0.5 s for each rollout after ten idle minutes; it was not built. The survey dials back too, and reads the TTL at whichever end has accepted the socket.

## Pulls

Holders in other sites counted as origins, so three racks of pulls brought 1.35 copies over a site link. They now send only what no rack has: 1.01 copies, in the same 1.29 floors. Racks that cannot reach each other still finish, in 3.35 floors for three copies, as before.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| A path is near if it is twice as fast as the median far path | Concurrent trains slowed the far paths to a third, and at a load of 400 two racks were joined | The 90th percentile |
| Four chunks make a train | On a starved host, slow start looked like a saturated link | It lasts until six chunks have waited, or 300 ms |
| Each set can be compared with 24 others at once | 89 trains crossed the uplinks in one round | Widths of 1, 3 and 12, within a site first |
| Three far paths may split a label | 3% of correctly labeled mock fleets were split, with a third of all trains slowed at random | Each was measured twice: none of 500. A trial has replaced that. |
| Slow paths of sole nodes need no repetition | A lab test failed once: a server whose two trains were slow stayed alone | They are repeated, except in a flat site with one cluster |
| A failed probe can be retried within the search | By reading: a dead server would delay each round by a timeout | Retries run once the result is out |
| One wide search suits every flat site | 11 trains for each of 10,000 mocked servers, of which three in five have slow ports | Larger sets join first: under 4 |
| A server with a slow port is just another member of its label | A model that tested the product saw two servers swap sites on a flat network; 37% of mock fleets had a wrong placement | Such servers are no evidence, and a site changes only with far paths: none of 1,000 |

## Not solved

- A whole rack with a wrong site label is moved only if the routers are visible. One generated network then took 1.15 instead of 1.23.
- With hidden routers and ports slower than the uplink, no train shows a rack, so a mislabeled server stays (`mix/4`). Its round trip would show the wrong site, but is not used.
- With hidden routers, shuffled addresses and one label, small racks may never be compared: 1 of the first 562 mock fleets.

No test was replaced.
