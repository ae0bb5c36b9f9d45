# Audit of the speed and scale changes

A model that wrote none of the product code did this audit.

## Recorded histories

Fleets of 3 trackers, 2 origins and 14 servers ran commands under kills, pauses, partitions, and empty or restored disks, with `--sharing-threshold 1`.
The checks cover P1 and P4 to P6 of the [guarantees](../docs/guarantees.md), exit code 0, `--wait`, rack limits, steps, halts and `status`. They detected all 18 mutations of a history.

| Commit | Histories | Commands | Faults | Switches to hard links | Records stored as patches | Bugs |
|---|---|---|---|---|---|---|
| `5882552` | 19 | 2,117 | 125 | 1,219 | 26 | 0 |
| `074e5d3` | 19 | 2,386 | 137 | 1,417 | 64 | 1 |

**The bug.** An ephemeral server was killed during its hook, and returned with an empty disk. The plan took it for a new server, and began the next step without its bake.
A step now waits for a server that holds a grant (`TestStepWaitsForAGrantedEphemeralServerThatReturnsWithAnEmptyDisk`).

The other alarms were the harness's: at first it could not decode parts, and a suspended tracker received SIGHUP when the command that had launched it ended.

Not covered: P2, P3, variants, several channels, clones and caps. These fleets are too small to test load shedding and skipped passes; that code was only read.

## Test edits

- The limit of 50,000 names had lost its test. `TestNodeAboveTheMemberLimitIsRefused` restores it.
- `FuzzScannerOnEncodedContent` took the new refusal of a stream without a decoder for a failure. It now accepts only that error.
- `TestFixOfALargeReleaseCostsNoServerItsSize` no longer bounds the origin's reads, and passes `--copies 1`. That is the cost of [counting a copy only after its reread](shared-files.md).

## Stored releases

A fleet of `59e263a` was upgraded and given an empty server. It activated a staged release, rolled back, and published fixes and new content. Every server's bytes matched after each command.
