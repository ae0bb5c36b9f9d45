# Only one tracker forwarded a rollback's reread

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** Behind a firewall, with the origin down, the loss of one of three trackers refused a rollback: no holder had confirmed an intact copy.

**Cause.** `listForwarderAddresses` listed the trackers of the snapshot, which was that of the first tracker to answer.

**Fix.** It appends the other members of the tracker group.

**Cost.** A holder that nothing reaches takes up to 5 s longer to fail for each further tracker.

**Test.** `TestEveryMemberOfTheTrackerGroupForwardsAReread`.
