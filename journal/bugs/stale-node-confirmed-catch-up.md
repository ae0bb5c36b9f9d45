# A stale peer or tracker confirmed a catch-up

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** An agent that started in a cut-off rack activated a release after its confirmed rollback, or went back after a disk loss. So did one whose emptied tracker had started first.

**Cause.** Having caught up was latched for the life of a process and passed on to others, and a tracker took 0 of 0 answers for a majority.

**Fix.** Evidence must be younger than the agent's start. A tracker confirms each session by a read through its leader, or by a majority's later reports. Without a tracker, the agent collects a majority's answers, relayed with their ages. A server with an empty disk counts only if all answer. A node that caught up without any record does so again with its first.

**Rejected or failed.** The first version still confirmed in the pass that admitted a node with a record, before its membership table had arrived. `TestConfirmationOfAnEmptyLedgerEndsWithTheFirstRecord` found that. A tester then showed that an emptied server counted as intact once it had copied an old record from a peer. It now tells the trackers of its loss, and keeps the file `records/unconfirmed`, until a record is confirmed (`TestEmptiedServerThatHasCopiedARecordIsNotIntact`). Merely having a leader was not enough either: a follower whose disk had just hung confirmed its stale ledger (`TestFollowerWithAHungDiskConfirmsNoCatchUp`). Taking every empty disk as lost was too strict: a site that was cut from the tracker before the first command never activated. A disk counts as new if its node has seen most of the fleet without a record.

**Cost and limits.** A restarted server that reaches neither a working tracker nor most servers does not activate. Without trackers, a restart makes up to one connection to each of half of the servers. Restored servers needed another fix.

**Tests.** `catchup_test.go` in `agent` and `confirmation_test.go` in `tracker` fail with the rules disabled. `TestOneCaughtUpRackPeerSufficesInAnIsolatedRack` had required the bug.

**Successors of deleted tests.** `TestCaughtUpPeerOfAnIsolatedRackConfirmsNothing`
