# Retired servers blocked a restart and an upgrade

**Found by.** A model, as an independent tester.

**How it showed.** Half of the servers had shut down cleanly. After a reboot of the rest, the tracker awaited them although a command had replaced them as witnesses. So did a tracker that was upgraded.

**Cause.** The witnesses sufficed only if one had kept running. Under a record without voters, every known server was awaited, which the earlier version had not done.

**Fix.** Every origin and every witness suffice after a restart too, since a command now needs an origin or a witness. Under a record without voters, trackers with their own disks omit the nodes that have left. To drop departed voters was rejected: after a command during maintenance, commands would depend on the one server that had run.

**Cost and limits.** A command is `unknown` while every origin and every witness is stopped. Until the first command that names voters, a tracker on a block snapshot can miss a command that only returned servers hold.

**Tests.** `TestDepartedNodesAreAwaitedUntilACommandReplacesThemAsWitnesses`, `TestRecordWithoutVotersAwaitsNoDepartedServerOfAnIntactTracker`.
