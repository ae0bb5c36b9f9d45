# Units and hooks under a real systemd

## Problem

The units, the maintainer scripts and the hook examples had only been checked with `systemd-analyze verify` and by reading.

## What a container showed

`packaging/systemd-check/run.sh` boots Debian 12 with `systemd-nspawn`. The sandbox, the readiness notification, the polkit rule,
an upgrade and the removal worked on the first run.

| Fault | How it was found | Change |
|---|---|---|
| `RestartPreventExitStatus=2` was meant for invalid configuration, but a Go panic exits with 2 as well. A crashed agent would have stayed down. | Reading; the first crash test used SIGKILL and passed | `Restart=always`. The test now sends SIGQUIT, which exits as a panic does. |
| The faster-whisper hook polled a dead service until the 10-minute timeout. | Reading, while writing the mock | It fails once the unit has exited. |
| The Triton hook discarded Triton's error, and failed if Triton was still starting. | The same | It prints the response, and waits for liveness. |

Rejected: `GOTRACEBACK=crash`, which turns a panic into SIGABRT and would keep the exemption, because a core dump holds the node's key.
The cost of `Restart=always` is that invalid configuration logs an error every 2 s until it is fixed.

Triton reloads a loaded model without downtime, but its documentation ties reloading to detected changes, and a rollback restores older files.
The hook therefore unloads first. The mock assumes the worse case; no real Triton was run.
