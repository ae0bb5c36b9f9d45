# `--wait` awaited departed servers that a partitioned tracker still listed

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** One of three trackers was cut off from everything but the operator. Ephemeral servers exited, or one was removed. `--wait` then ended only at its timeout, and `status` and `deploy` counted those servers.

**Cause.** The merged status had the nodes of every tracker. A removal applied only to the nodes that a watch remembered.

**Fix.** A tracker without a leader adds no node that it has not heard for 5 s, if a tracker with a leader has removed it.

**Cost.** A removed server that returns behind the partition, and then goes silent there too, is not awaited.

**Test.** `TestMergeOmitsARemovedServerThatOnlyAPartitionedTrackerLists`.
