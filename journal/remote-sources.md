# Hubs, registries and web servers as sources

The latest changes in this entry were [taken out](reverted-speed-work.md).

## Problem

Models live in Hugging Face hubs and OCI registries. A job had to download one, which needs its size in disk space, before `publish` could start.
Those sources declare one digest for each whole file, while `publish` reads ranges in parallel and hashes pieces.

## One abstraction

Each source is a `chunking.Bucket`, as `s3://` was: a listing, and reads of ranges. They share the adaptive reader, the checks of the content and the retries.
A hub, a registry and a web server also share the HTTP client, and differ only in how they list. `oras-go` parses references, authenticates and fetches manifests. Blobs use the shared client, which requests bounded ranges and keeps redirects.

## Verifying a digest

| Option | Result |
|---|---|
| Download each file once more, in order | Doubles the traffic, and verifies other bytes than those that were published. Not built. |
| One sequential response for each file | One connection's rate, and headers need random reads anyway. Not built. |
| **Pass the hasher from block to block** | Blocks arrive in any order, and wait within the window of 256 MiB. The wait holds no request slot, so a slow response stops no other. |

A segment counts as hashed only after its blocks have passed the hasher. A file with a wrong digest therefore never completes its last segment, and no manifest exists that could be committed.
Its earlier pieces may have reached servers as part of a draft, which none activates. The cost is a third hash of each byte, on one core for each file.

## Layers

| Layer | Choice |
|---|---|
| A tar archive with one member | Its header and padding become a prefix and a suffix of the digest, so it is read once. |
| A tar archive with several | Files are uploaded by size, not in the archive's order. A first pass verifies the layer and computes a digest for each member. |
| A compressed archive, and a server without ranges | Neither has random access, and the layout needs every header before the first piece. They go to an unlinked temporary file. This misses the goal of no local copy. |

## Credentials

Go's client passes `Authorization` to subdomains and to other ports, sends the previous URL's query in `Referer`, and quotes URLs in its errors. The client here removes all three, and never prints the body of an error response.
The target of a redirect is kept until it fails. Otherwise 1 Gbit/s would cost 30 requests a second to a hub's rate-limited API (calculated).

## Results

Measured with `go test ./test/e2e -run '^$' -bench 'BenchmarkSource$' -benchtime 1x`, in three alternating rounds on a busy machine with `GOMAXPROCS=4`. It times 1.5 GB until one server has activated it, and then compares that server's bytes.
The server is behind a cap of 1 Gbit, and each remote source behind 1 Gbit and 30 ms. For the last column, the cap, the rate and the delay were removed from the benchmark.

| Source | Seconds | Times the local source | Read | Seconds without limits |
|---|---|---|---|---|
| Directory of 4 files | 12.78, 12.82, 12.84 | | | 1.81, 2.24, 1.80 |
| `s3://`, rclone | 13.27, 13.28, 13.28 | 1.04 | 1,503 MB | Not run |
| `hf://`, the mock | 13.31, 13.27, 13.37 | 1.04 | 1,503 MB | 1.93, 2.83, 1.85 |
| `oci://`, docker-registry | 13.29, 13.26, 13.25 | 1.03 | 1,503 MB | 2.05, 2.18, 2.03 |
| One local file | 12.80, 12.80, 12.84 | | | Not run |
| `https://` | 13.18, 13.28, 13.26 | 1.04 | 1,503 MB | Not run |
| `rclone mount` | 24.98, 24.95, 25.17 | **1.95** | 3,004 to 3,008 MB | Not run |

Without limits, the medians are 1.07 times a directory for the hub, and **1.13** for the registry, against a target of 1.1.
The mount is read twice because it has no change time. That rule is older than this change, but had not been measured since.

## Without limits, after `publish` became faster

`-bench BenchmarkUnlimitedSource` reaches each server directly, with everything on tmpfs. The machine was busy, and runs on four cores vary by a factor of two, so they rank no source (measured).

| Source | 24 cores, one run: seconds to hash / to activate | 4 cores: seconds to activate | `BenchmarkSource`, one run |
|---|---|---|---|
| Directory | 0.42 / 1.37 | 1.62, 1.49, 2.60 | 12.74 |
| `s3://` | 0.42 / 1.28 | 1.23, 2.99, 2.64 | 13.24 |
| `hf://` | 0.72 / 1.27 | 2.76, 1.97, 2.24 | 13.83 |
| `oci://` | 1.09 / 1.50 | 1.93, 2.47, 3.11 | 13.51 |
| One local file | 0.49 / 1.34 | 1.69, 2.59, 2.45 | 13.38 |
| `https://` | 1.17 / 1.52 | 2.16, 2.15, 1.64 | 13.15 |

`s3://` has no digest, and is hashed as fast as a directory. The others wait for the source's SHA-256, which no implementation can divide within a file: `openssl speed` reached 1.7 to 1.8 GB/s, or 0.86 s for these 1.5 GB.
So 1.1 times a directory holds at 1 Gbit/s, and cannot hold for one file above about 15 Gbit/s.

## Several digests at once

**The roofline of one file is its SHA-256: 1.7 to 1.8 GB/s.** `https://` is one file, and so stays there. Shards could be hashed at once, but every node uses only a draft's leading hashes, which are in file order.

| Option | Result |
|---|---|
| Interleave the files in the draft | Earlier agents refuse such a draft, and equal files would get another manifest than from a directory. Not built. |
| Verify later shards ahead, and download them again in order | On 25 Gbit/s it gives 17 instead of 14, for 44% more traffic (calculated). Not built. |
| Buffer whole shards | 5 GB for each. Not built. |
| **Upload later segments early, into the origin's cache** | No change to drafts or agents, one download, and a second window of 256 MiB |

Early pieces help no server until the leading hashes reach them. So a later file is read only while blocks wait for the earlier file's hasher, and its hashed segments do not wait for the upload.
Servers can still end up to one shard's transfer behind the origin (calculated). An earlier origin, or one that needs an eviction, gets the segments in order.

Measured with the servers of `BenchmarkUnlimitedSource`, 6 GB in 8 files, on 24 cores at load averages of 20 to 150. Builds alternated, and the server's bytes were compared in each run.

| Source | Seconds until the origin has it, before | After | Seconds until it is active, before | After |
|---|---|---|---|---|
| Directory | | 2.31, 3.17, 2.40, 1.92, 2.40, 1.69 | | 5.95, 6.92, 9.36, 5.44, 5.64, 4.80 |
| `hf://` | 3.99, 4.97, 3.95, 3.99 | 3.41, 4.40, 2.42, 2.73 | 5.62, 7.35, 5.25, 5.11 | 6.67, 7.79, 5.26, 5.09 |
| `oci://` | 4.98, 5.19, 4.83 | 4.29, 4.75, 3.97, 3.42 | 6.20, 7.08, 5.96 | 5.74, 6.53, 8.43, 5.46 |

The upload got 23% and 17% shorter, but its medians are **1.3 and 1.75** times a directory's. Those until activation are 1.03 and 1.06, and **show no gain**, because the one server took about 1.1 GB/s.
Without a server, one run each took 3.82 s for the directory, and 5.30 before and 4.00 after for the hub. A build that logged its segments took 6.55 s, and showed three files in progress.

Why the rest remains is unknown, and an idle machine was not available. The registry alone serves these bytes in 1.25 to 1.54 s as ranges of 4 MiB, and in 0.85 s as ranges of 16 MiB, so larger requests may help it.

## Many small files

Seconds until 2,000 files of 100 kB are active, in three alternating runs (measured). **Both sources miss the target.**

| Directory | `hf://`, 1,000 entries a page | `hf://`, the mock's usual 2 | `oci://` |
|---|---|---|---|
| 0.84, 0.82, 0.90 | 1.03, 1.02, 1.16 | 2.04, 1.84, 2.06, not alternated | 5.50, 4.87, 5.53 |

Each file took one request for its header and one for its content. The registry, which checks a bcrypt password for each, answered about 850 a second, so even one request for each file would miss.

| Option | Result |
|---|---|
| Skip the header by the file's size or name | The header also reveals pointer files and credentials, under any name. Not built. |
| Keep every small file in `TMPDIR` | A local copy. Not built. |
| **Keep blobs of up to 1 MiB from their first request, within 256 MiB** | One request, and for an LFS file its redirect. Blobs beyond 256 MiB, and `s3://` objects, still take two. |

The cache is below the reader, which verifies digests as before. An `s3://` object can change, and its second read must reach the store.

Measured with `-bench UnlimitedSource -source-size 200000000 -source-files 2000` and 1,000 entries a page. Builds alternated on 24 cores, while the load average fell from 70 to 6.

| Seconds | Directory | `hf://` | `oci://` | `oras pull --concurrency 48` |
|---|---|---|---|---|
| Before | 1.01, 0.95, 1.02 | 1.17, 1.32, 1.16 | 5.43, 6.08, 4.88 | 2.51, 2.38, 2.26 |
| With the cache | 0.96, 0.99, 0.82 | 1.32, 1.26, 1.10 | 3.81, 3.41, 3.34 | 2.61, 2.57, 2.30 |

**Both still miss the target**, at 1.3 and 3.5 times a directory's median, and the hub on loopback shows no gain. The registry's time fell by 37%, to 1.4 times that of `oras pull`, which alone takes 2.5 times a directory's.
It is about the sum of those two: the layout needs every header, so cached files arrive before the first piece leaves. At 1 Gbit/s, a full cache delays that piece by up to 2.1 s (calculated), which can be a net loss for files near 1 MiB (not measured).
Behind 1 Gbit and 30 ms (`BenchmarkSource`), the 2,000 files took 5.31, 5.62, 5.54 s from the hub before, and 5.10, 5.31, 5.43 s with the cache. The hub sent 340 and 201 MB.

## What failed

- `huggingface_hub` first refused the mock. It recognizes a content server by its host name, not by its port, and so sent its token to one that refuses tokens.
- A misplaced URL was printed whole by the argument parser (`TestUsageErrorHidesTheCredentialsOfAURL`).

Not tried: huggingface.co and hosted registries; artifacts that `modctl` has built; deltas against an earlier revision in a hub or a registry, which would download that revision too.
