# One machine counted as two copies, and its source as disposable

**Found by.** A model, as an independent tester.

**How it showed.** With an origin and a server on one machine under two addresses, or under a name that the operator cannot resolve, `publish --copies 2` exited with 0. With one address and the default, it warned, but still said that the source may be deleted.

**Cause.** The command knew a machine only by its advertised address.

**Fix.** Each node reports a hash of its kernel's boot ID and its network namespace, and equal hashes count once. If all counted holders share a machine, or are on loopback addresses, the result says to keep the source, unless the command has `--copies 1`.

**Cost.** One more field in each report. `--copies 2` waits for a second machine where it used to succeed.

**Left.** The exit code of a default `publish` on one machine stays 0, and each node on a loopback address still counts, since trials need both. Two network namespaces of one machine count as two: nothing tells the lab's servers from two containers.

**Tests.** `TestCopiesWaitCountsConfirmedHoldersOnDistinctHosts`, `TestCopiesOnOneMachineAreReportedAsSuch` and `TestSourceIsKeptWhileOneMachineHasEveryCopy`.
