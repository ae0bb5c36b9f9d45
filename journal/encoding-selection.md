# Selecting an encoding for each path

## Problem

Pieces always travel in their smallest form. At 10 Gbit/s the coders are slower than the link, so a light fine-tune takes longer than a whole new model. This is not solved.

## A feedback rule that failed

Commit `171ca2b` shifts requests to a simpler form while a node's coders are saturated and slower than the path. It is reverted.

Measured on a busy machine, in two alternating runs of `delta/fast --size 1500MB --uplink-rate 25Gbit --set fleet.agent_threads=2`:

| Build | New model, floors | Fine-tune, floors | Its share on the uplink |
|---|---|---|---|
| Always the smallest form | 6.6, 4.2 | 7.0, 8.2 | 0.30 |
| The rule | 4.9, 5.1 | 7.8, 6.0 | 0.30, 0.31 |
| Always raw | 5.0, 4.8 | 4.4, 4.0 | 1.00 |

The rule shifted almost nothing in these runs of 3 s; the cause was not found. On 40 Mbit links it cost nothing: 0.361 and 0.354 floors, against 0.366 and 0.362.

## Not built

Decoding once per rack, and keeping the publisher's encoded pieces so that the origin need not encode them again.
