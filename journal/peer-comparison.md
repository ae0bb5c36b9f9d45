# Fair settings for libtorrent and HTTP

## Problem

A win against a badly configured rival means nothing. The gateway arrangement of libtorrent 2.0.8 is the one to beat, so it was tuned first.

## Tuning

Measured in floors, on the `wide` links and release with 3 servers per rack. Ten to twelve labs ran at once on a machine that had other load,
and the second batch was slower throughout, so compare only within a column. A request is for one 16 KiB block.

| Piece size | Seconds of requests queued | Most requests per neighbor | Other | First batch | Second batch |
|---|---|---|---|---|---|
| 32 KiB | 1 | 500 | | 1.247 | |
| 64 KiB | 1 | 500 | | 1.205 | |
| 64 KiB | 3 | 500 | | 1.172 | |
| 64 KiB | 1 | 16 | | 1.201 | |
| 64 KiB | 1 | 6 | | 1.224 | |
| 64 KiB | 1 | 500 | suggest mode | 1.245 | |
| 64 KiB | 1 | 500 | super-seeding origin | 1.391 | |
| 128 KiB | 1 | 500 | | 1.165 | 1.210, 1.271, 1.273 |
| 128 KiB | 3 | 500 | | | 1.236, 1.238, 1.249 |
| 128 KiB | 3 | 32 | | | 1.210, 1.225, 1.251 |
| 256 KiB | 1 | 500 | | 1.196 | |
| 256 KiB | 1 | 16 | | **1.159** | |
| 256 KiB | 3 | 16 | | | **1.184, 1.197, 1.243** |

Small pieces and super-seeding were both expected to shorten the start, and both lost. At ten times the link rate (500 MB, 2 servers per rack),
256 KiB and 1 MiB pieces and 16 to 500 requests all gave 1.154 to 1.166. The lab uses 256 KiB and 16 requests at 20 Mbit, and scales both up.
The random arrangement uses the same settings, and was not tuned separately.

Passing the neighbors as the torrent's initial peers gained about 0.08 s (three runs each on `quick`).

## Results with the chosen settings

Measured once each.

| Case | Floors | Copies into a rack | Copies into a site |
|---|---|---|---|
| Gateways, `wide` | 1.159 | 1.02 | 2.78 |
| Gateways, one paused for a floor (500 MB, 2 servers per rack) | 2.105 | 1.03 | 2.67 |
| HTTP, `wide` with 2 MB | 76 | 40.0 | 120 |

## What failed

One of 480 peers died with a segmentation fault in the first second. The suspect is the Python binding's `wait_for_alert`, which returns a pointer
into a queue that libtorrent may reallocate; no core dump confirmed it. The peer now waits on `set_alert_fd`, and the crash has not recurred.
