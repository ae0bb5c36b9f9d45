# Audit of the data path

The reader of `publish`, uploads, manifests, coders and forwarding were rewritten for speed after 272002a. A model that wrote none of them read most of
the diffs, except the assembly, and ran real processes on loopback, comparing every server's files with the source. It found no regression up to ff226a5.

| Check | Result |
|---|---|
| A source changes during its upload, in 11 ways, on disk and on tmpfs: writes with the time restored, truncation, holes, renames, and new, held or closed mappings | All 22 refused by name |
| A key of the fleet in PEM, DER or base64, across the boundaries of blocks, with and without AVX2 | 240 of 240 refused |
| Keys in archives and UTF-16, a token, a pointer and a truncated gzip file among 9,500 small files | All 7 refused |
| Sizes around powers of two, empty and repeated files, 100,000 files, pieces of 16 KiB to 16 MiB | Equal bytes |
| 40 rollouts of five weight types and their deltas, two of four servers without AVX2 | Equal bytes |
| 99,000 fast encodings of mutated weights, with NaNs and misaligned spans, each decoded with and without vector kernels | Equal bytes |
| A tracker and publisher of 59e263a, agents of both versions, and an origin of either; each version refills the other without the origin | Equal bytes |
| An upgrade from 59e263a during a rollout; then its names and `--base` with equal files, and with one changed bit | Equal files recognized, changed ones refused |
| `kill -9` of origins, agents or the publisher at the full rate, in 32 rollouts of 150 to 370 MB | Equal bytes |
| Over 250 random publications, rollbacks and pulls with kills, emptied disks and bit rot in packs, manifests and files; 30 with the race detector | No failure or race |
| Bit rot in a delta base; a proxy that flips bits in uploads and downloads | Equal bytes |

## Findings

The first two also occur at 272002a.

- Repeating an active name through a `--base` with other cuts was refused with a message that blamed the origin. 502b4fe corrects the message.
- A server has one copy of a rollback release's manifest. If that rots while no other holder is reachable, `rollback` is refused and `pull` times out, although the files are intact.
- The origin's XXH3 tags narrowed [P2](../docs/guarantees.md#p2-a-corrupt-or-forged-piece-is-never-served-onward): they were not proof against someone who can write its packs. No forgery was tried, and be909ab restores GMAC.
- The single read of a tmpfs source cannot see a write through pages that stay pinned, as for DMA, after their file is unmapped and closed. This was read from the code, not tested.

No fault test of the data path was loosened. `TestSplitSiteWithPortsAtTheUplinkRateIsNearItsFloor` changed its piece scale, and still separates the versions:
1.265 floors at 272002a and 1.123 now, against a limit of 1.2 (simulated).

Not checked: power loss, remote sources, variants, releases above 400 MB, and shaped links.
