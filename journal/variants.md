# Hardware variants

## Problem

A compiled engine runs on one GPU generation. A fleet with two needed a channel for each, and so had two paths, two histories, and no joint plan or rollback.

## Options

| Design | Common files across a mixed rack's uplink | What changes |
|---|---|---|
| A. A manifest for each variant (built) | Once for each variant | The record, and loops in the origin and the operator |
| B. One manifest, of which a server selects files | Once | "Complete" in the scheduler, seals, holders, retention and P6 becomes a per-server set of pieces |
| C. A common manifest and one for each variant | Once | A release directory has two contents, with their own seals, repairs and deltas |

B and C were not built. Their figure is the number of distinct bytes, and no measurement.

In A, `replica.Set` resolves the record by the agent's labels, and the swarm and the storage see an ordinary release.
The digest of an unresolved release is a hash of its variants' digests. So code that forgets to resolve finds no manifest and no holder, instead of the first variant's files.
That happened in `verify`, which refused a correct release until a process test showed it. The previous version rejects the whole record: a real agent of it downloaded nothing, and `--wait` named it.

## What common files cost

Measured on loopback on a busy machine, three runs each: 8 servers in one rack, 32 MB for each server, and an uplink capped at 200 Mbit/s. Every server's bytes were compared.
The command is `go test ./test/e2e -run '^$' -bench MixedRack -benchtime 1x -count 3`.

| Variants | Common share | Uplink | Over the distinct bytes | `publish --wait` |
|---|---|---|---|---|
| 1 | 1% | 32 MB | 1.000 | 1.56 to 1.61 s |
| 2 | 1% | 64 MB | 1.005 | 3.56 to 3.58 s |
| 4 | 1% | 128 MB | 1.008 | 6.15 to 6.21 s |
| 2 | 50% | 64 MB | 1.33 | 3.44 to 3.50 s |
| 4 | 50% | 128 MB | 1.60 | 6.18 s |
| 4 | 90% | 128 MB | 3.08 | 6.17 to 6.49 s |

A tokenizer and a configuration beside an engine cost under 1%. Shared weights with small kernels cost up to the number of variants; C is the design to build if that case matters.
Unchanged common files are reused from the previous release under every design.

## Decisions

- **Variants are subdirectories of one source.** Separate sources would need a revision, credentials and a change check each. One listing pins a hub's revision for all.
- **Uploads run in turn, the variant with most labels first.** The origin then has the common pieces for the later ones. In another order, a server would start to download `default` before its own variant is announced.
- **An ambiguous match selects nothing.** "First flag wins" would make the order of arguments choose a GPU's engine.
- **`publish` refuses while a reachable server has no variant.** A typing error would otherwise use up the name and leave half of a fleet behind. The cost is that one mislabeled server makes an urgent fix need `--allow-unmatched`.
- **A relabeled server keeps `current`.** The label may be the mistake, and removing the symlink would stop a working service. A file beside the symlink makes `wait` and the readiness probe fail instead. A `wait` that runs before the agent has started with its new labels cannot know.
- **It reports its release without a position.** With no release at all it would count as a new server, which is exempt from the rack's reload limit, so relabeling a rack would reload all of it at once.
- **It does not go back.** A canary by label that loses the label keeps the wrong variant, unready, until the release is promoted or replaced. Taking the active release would break P4.
- **`cordon --label` stores names.** A standing selector would let a server leave its cordon by changing a flag.
- **A repeated publication with variants never proves that it has its first attempt's files,** since that may have announced only some. If another publication is unfinished between the two, it needs a new name.

## Wrong guesses

- Uploading in turn was expected to bound memory. Each source had its own pool of buffers, and 8 variants of 300 MB took 1,117 MB against 355 MB for the same files without variants. One pool makes it 403 to 408 MB.
- `report` took the sum of the variants as one copy, and called the other variants' bytes "reused". It now takes the mean over the servers.
- A report without a position was expected to match no rollout. The controller took it for a request to repeat a hook, and opened a rollout at position zero, where every server without a failure counted as failed. So one relabeled server halted an unfinished rollout everywhere. The first tests relabeled only after a success, and missed it.
