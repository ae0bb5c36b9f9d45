# Retention in the signed record

## Problem

Each node derived its own list of releases to keep, and a deletion was a negotiation: consents stored on origins, leases on servers, marks against concurrent evictions, and a space check for variants in the operator.
That code had eight known issues, three of which deleted a last copy. Two faults of plain use remained (both measured with real processes):

- The only origin lost its disk after five releases, and three of them were gone, since servers kept two.
- The chart's origin of 500 GiB refused the ninth release of 60 GB, since it kept eight and needed room for the upload.

## Design

The record lists the retained releases, and only a signed command shortens the list. A node deletes a listed release only after it has seen an intact copy on an origin.
That needs no promise from the origin, which deletes a listed release only beyond its own `--retain-releases`, and only if an origin with a higher number has it. The order is strict, so the highest holder never deletes.

`TestNoNodeDeletesTheLastCopyOfAListedRelease` runs the real policy, planners and answers in 200 seeded histories, with lagging records, lost disks, and checks that are separate from their deletions.
It fails in 127 of them if nothing counts as listed, and in 3 if origins rely on any copy of each other.

## Results

Measured with real processes on one machine, at a load of 36 to 71:

| Case | Before | After |
|---|---|---|
| Releases that survive the loss of the only origin's disk, of five | 2 | 5 |
| Ten publications to an origin with room for under nine | The ninth is refused | All succeed |
| `rollback --wait` by four releases of 128 MiB, two agents on loopback, five runs | 0.91 to 1.49 s, with a download | 0.66 to 0.99 s |
| An agent's CPU time for each of those publications | 0.53 to 0.70 s | 0.53 to 0.68 s |
| Releases on an agent with spare room | 2 | 7 |

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the number comes from | The origins' flag, signed by each publication; the highest wins | A new operator setting breaks every configuration file. The lowest would let one small origin delete the releases of a large one. |
| The default | 7 for a new channel, and 8 stays for an existing one | 7 for all drops a second release at the first publication after an upgrade. A larger chart volume cannot be applied to an existing StatefulSet. Deleting the eighth before a refused upload loses it if that fails. |
| A server's spare room | Older listed releases, while one more release fits | Filling the disk makes every rollout need an origin for its first eviction, which breaks P6 under defaults. |
| A full server without an origin | It waits | Trusting the origin's last report loses the release if that disk is gone. Relying on a server that ranks higher would block only one server, but leaves a single copy. |
| An origin's copy before a deletion | Reread, once an hour for all who ask | The first build trusted the origin's index. `TestServersDoNotEvictTheLastIntactCopiesBesideARottedOneOnTheOrigin` then lost a release to one flipped bit. |
| An origin that the server cannot dial | A tracker forwards the question on the origin's stream | Its report to the tracker, as first built, has the same fault as its index. A peer as a relay may be behind the same firewall. |
| `--allow-eviction` with variants | Counts each later variant's own files as new | Hashing every variant first was exact only in theory: it caused six of the eight known issues. |
| The first list | Taken from the origins; postponed while one is silent | The record names only eight recent releases, and an origin may have kept 2,048. |

## Costs

- A server with room for only two releases needs an origin for each rollout, and waits for its reread. Before, it deleted the previous release unchecked.
- Each release that leaves the servers costs an origin one read of it.
- An agent without `--retain-releases` uses its spare disk space.
- A small second origin needs its own `--retain-releases`.

## Tests that were replaced

| Removed behavior and its tests | Replacement |
|---|---|
| Marks, leases and consents: `replica/{eviction,rank,variant}_test.go`, the lease and ranking tests of `holdings_test.go`, `origin/{consent,peers,refill,retained}_test.go`, two tests of `operator/holders_test.go` | `replica/listed_test.go`, `record/retained_test.go` |
| `TestEvictionCheckDelaysNoOtherRequest`, `TestRequesterKeepsItsSpaceDuringAnEvictionCheck`: the check no longer waits for a read | `TestListedReleaseIsDeletedOnlyAfterItsCheck` |
| Evictions with consent in `piecestore`, and `operator/variants_*space_test.go` | `TestRefusalNames*`, `TestSurplusReleaseIsDeletedOnlyAfterItsCheck`, `TestBtrfsOriginProposesADeletionOnlyIf*` |
| All but one server evict without an origin; a switch expires a release without one; origins evict for each other; consents outlast restarts; a failed upload's evictions are refilled | `e2e/last_copy_test.go`, `e2e/releases_delete_test.go` |
| Variants choose an origin by its space after evictions (`variants_origins_test.go`), and their exact size | `TestFullSecondOriginNamesWhatToDelete`, `TestVariantsThatMightNotFitNeedAnExplicitDeletion` |
| A default agent stores two releases, also in the setup of the script `publisher_evicts_other_channel.py` | They pass `--retain-releases 2` |
