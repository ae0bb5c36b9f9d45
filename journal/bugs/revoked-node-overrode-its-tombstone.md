# A revoked node overrode its tombstone at an emptied tracker (partly open)

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A revoked and removed server kept running, and reached an emptied tracker first. It became a member again on every tracker, could never connect, and every `--wait` hung.

**Cause.** Another node supplied the tombstone while that session was still open, and the tracker of a live node adds it again.

**Fix.** A session overrides no tombstone if its certificate is revoked. An uploaded descendant of the newest record counts too, since a node's table can arrive before the tracker has stored its record.

**Rejected.** By reasoning: to override no tombstone until the tracker has caught up. It had done so, with the revoked node alone.

**Cost.** None.

**Open.** A second tester restarted that server while it alone reached the emptied tracker. Its departure and its registration raise the entry's generation above the tombstone's, before the tracker knows the revocation. No fix was implemented. To restore an older tombstone when a revoked session closes would also remove a node that had joined again with a new certificate, and was revoked later: an entry does not name its certificate.

**Tests.** `TestRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker`. `TestRestartedRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker` is an expected failure.
