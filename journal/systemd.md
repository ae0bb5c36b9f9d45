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

## Second look, from the services' source

The first mocks were written from documentation, and hid three faults. Each is now a test that fails with the earlier hooks.

| Fault | Cause | Change |
|---|---|---|
| After a rollback, Triton served the newer steps of an ensemble, and the hook succeeded. | Loading an ensemble polls its steps, and a step counts as modified only if its newest timestamp grew. | Unload with `unload_dependents`, and wait until the index shows no model `UNLOADING`. |
| The same, with `unload_dependents` alone | The cascade skips a step that was loaded by name or that another ensemble uses. | Also reload every loaded model that has a directory in the release. |
| A rollback left a crashed service failed. | The start limit counts manual starts. | `reset-failed` first, which polkit treats as another verb. Confirmed under systemd 252 in the container. |
| A crash loop was noticed late. | With `Restart=always` the unit is mostly active. | Compare `NRestarts`. |
| No curl, or curl before 7.76, looped silently. | Every error was retried. | Check the programs first, and retry only connection errors. |

Rejected: reloading every model that Triton has ever loaded, which would survive a hook killed between unload and load, but would undo an operator's
unload and could exhaust the GPU. Named models are restored in every case. Also rejected: a `.pkla` file for polkit 0.105, which cannot name a unit
and would give the agent every service on the host. The hook names the cause instead.
