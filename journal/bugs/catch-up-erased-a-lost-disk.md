# A catch-up without a tracker erased the evidence of a lost disk

**Found by.** A model, as an independent tester.

**How it showed.** An emptied origin caught up with three stale servers, and an emptied tracker then resumed without a confirmed rollback. In another run, it took one refilled server for the whole fleet.

**Cause.** Any catch-up ended the flag of a lost disk. The tracker knew the fleet only from the nodes' tables, and that server had none.

**Fix.** Only a working group ends the flag. The record names the voters, so a tracker awaits them without any table.

**Cost and limits.** A refilled node counts in no quorum until it has reached a working tracker.

**Tests.** `TestLostDiskIsRememberedUntilAWorkingGroupConfirmsARecord`, `TestPollAwaitsVotersThatItsMembershipLacks`.
