# Bit rot under `current`

**Problem.** On ext4 and XFS, a service can read a bit that has flipped on the device since the switch. Worse, a service that loaded it kept it: only rot from before a reboot ran the hook again.

**No agent can prevent the read.** The service opens ordinary files, and the kernel returns what the device holds without consulting the agent. Take any run in which the service reads a block from the device, and a second run in which one bit of that block flips after the agent's last read of it. Rot changes no metadata and raises no event, so the agent has the same inputs in both runs, and acts alike. It must allow the read in the first, so it allows it in the second. A faster scrub shortens the interval, and cannot close it. Only a check in the read path can, so this is a limit of the file system.

| Check in the read path | Result |
|---|---|
| Btrfs checksums | The read fails, and the agent repairs the piece. This needs nothing from rackswarm. |
| fs-verity | Not built. The test machine's kernel lacks it, and ext4 needs a feature flag for it. It makes a file immutable, so a repair would copy the whole file, and a successor could not take over its blocks. It also rules out the direct reads on which the scrub and the reread rely. |
| Serving `current` through FUSE | Not built. The model would be unreadable whenever the agent is down. |

**Choice.** The hook runs again after every repair of rot in the active release, so the service drops what it may have loaded. That costs one reload, in the server's turn, for each such repair (`TestBitRotInTheActiveReleaseRequiresAReload`).

**Wrong guess.** The first change extended only the condition for a reboot, and missed a release that was activated after the agent's start.

**Still open.** A second attempt found fs-verity absent from the kernel again (`CONFIG_FS_VERITY` is not set), and it would not cover XFS or an ext4 without that feature. `TestRecentBitRotIsNotReadableUnderCurrent` is the expected failure.
