# Streaming publication

## Problem

Nothing moved until `publish` had hashed the whole source, and it then read the new pieces a second time. On separate machines that was 18 s
of a 61 s fix of 10 GB. `publish` also returned 0 while one disk held the only copy.

## Design

Cuts need no hashes, so the record first names a draft, and hashes follow in signed segments.

| Question | Choice | Rejected |
|---|---|---|
| Who signs a segment? | A key that is made for the draft and stored in it. The record's digest authenticates it, and two drafts of one layout get different digests. | The operator's key: every reader of hashes would need the certificate chain. One record per segment: about 900 log entries for 60 GB. |
| How do segments travel? | As a swarm content, since the draft fixes their sizes | Gossip, which has no notion of uplinks |
| How is the source read once? | A window of 256 MiB holds each piece until the origin has said whether it lacks it | A second read from the page cache, which a slow upload turns into a second disk read |
| How does a server reach the final manifest? | It builds it from the draft's hashes | Downloading 2.2 MB at the moment when every server has stopped |

One upload protocol serves small sources, large ones and `--base`: a base file is an extent whose hash is known without reading.

## Results

Measured with `rackswarm-lab run reuse/changes-full-rate --size SIZE`: 1 Gbit uplinks, two servers and the origin on one ext4 disk, cold caches,
32 cores, three alternating runs. The first version has no `--base`, and published the whole directory. Times are in seconds.

| Case | 1 GB, before | 1 GB | 5 GB, before | 5 GB |
|---|---|---|---|---|
| First 3 MB at a server, at most | 0.4–0.5 | 0.4 | 1.9 | 0.3–0.8 |
| New release | 8.78, 8.81, 8.90 | 9.14, 8.89, 8.99 | 43.6, 43.5, 43.5 | 42.6, 44.4, 42.5 |
| One config file | 0.38–0.51 | 0.12–0.13 | 1.75–1.81 | 0.14–0.19 |
| One shard, 2% | 0.57–0.66 | 0.31–0.34 | 2.51–2.54 | 1.04–1.11 |
| 2% of every file | 2.2–3.1 | 1.5–1.6 | 18.3–24.4 | 10.7–12.8 |

Packet headers alone take 8.37 and 41.8 s, so a new release now has a fixed cost of about 0.6 s, where it had 0.3 s per GB.
**At 1 GB streaming loses 0.2 s:** at the commit every server closes the draft and opens the release, which idles the uplinks briefly.
The run of 44.4 s waited 59 s for its host's CPUs. The last row is bound by the servers' copy: two parallel `cp` and `sync` took 12.3 s.

With a sparse source of 60 GB, a `--base` publication of one small file took 0.43 s. It moves 2 MB of hashes each way, so it is not strictly constant.

## What failed

**The announcement queued behind the source.** The samples that decide on deltas read 24 whole pieces, one after another, while 32 workers filled the
disk's queue. From the cuts to the announcement took 0.5, 1.2 and 2.0 s. Reading only the samples, in parallel, and holding the bulk reads back
for up to 300 ms gave 0.06, 0.09 and 0.14 s (3 GB, a busy machine). The two changes were not measured apart.

**A tight disk switched streaming off.** A source larger than the origin's available space was hashed first, so that a refusal would evict nothing.
On separate machines a 2% fix of 10 GB met that condition, and its first piece arrived after 5.5 s. Hashes now always stream, and only the pieces
beyond the origin's free space wait for the last one.

**Reading the source.** Seconds for a fix of 3 GB with cold caches, three runs each, on a virtual machine whose memory had been used before:

| Read | 32 cores | 2 cores |
|---|---|---|
| Buffered | 1.4–1.7 | 3.3–3.6 |
| `RWF_DONTCACHE` | 2.3–3.1 | 3.9–4.3 |
| Direct, unless cached | 2.0–3.1 | 3.7–4.7 |

Buffered reads win there, but not when the page cache must grow or evict: a sparse source of 60 GB took 33 s and 338 s of system time buffered,
and 16 s and 9 s direct (one run each). Direct reads were chosen, since their worst case is better and they leave an origin's cache alone.
Reading straight into aligned huge pages later [halved their time](publish-cpu.md#each-change).

## Copies

`--copies` counts whole copies, from reports made after the wait began. Counting the union of partial copies could end the wait earlier,
but would need every node's piece set at the tracker, and an origin at a core sends all racks the same pieces first.
The command keeps its connection meanwhile, and uploads again what the origin loses. An origin and an agent on one host count once.
