# A rollback took the nodes that one tracker hears for all

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A partitioned tracker answered first, so `rollback` omitted the variant of the servers that it did not hear, and committed a release that no node held for them. With a tracker that heard no server, a good rollback ended as `unknown`.
A working member that did not hear the intact holder made it report that every copy was damaged.

**Cause.** The command decided from the first snapshot which nodes are absent. It consulted the other trackers only for the holders, and only if the first could commit no record.

**Fix.** One tracker suffices only where its unreachable nodes do not matter. The command merges all trackers before it omits a variant that a known server selects, and before it refuses for lack of an intact copy.
By reading, `publish` had the same mistake: it only warned of a server without a variant that the first tracker did not hear.

**Cost.** In those cases, a silent tracker delays the step by 3 s. A rollback with a variant whose servers are all down pays that before and after its commit.

**Tests.** `TestRollbackAsksAHolderThatOnlyAnotherTrackerHears`, `TestOneTrackerShowsNoVariantToBeUnneeded`.
