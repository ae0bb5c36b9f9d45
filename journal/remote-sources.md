# Hubs, registries and web servers as sources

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
So 1.1 times a directory holds at 1 Gbit/s, and cannot hold for one file above about 15 Gbit/s. Several files could be hashed at once, but segments are uploaded in the order of the files, and the window covers only the end of one and the start of the next. Uploading segments out of order was not built.

## What failed

- `huggingface_hub` first refused the mock. It recognizes a content server by its host name, not by its port, and so sent its token to one that refuses tokens.
- A misplaced URL was printed whole by the argument parser (`TestUsageErrorHidesTheCredentialsOfAURL`).

Not tried: huggingface.co and hosted registries; artifacts that `modctl` has built; deltas against an earlier revision in a hub or a registry, which would download that revision too.
