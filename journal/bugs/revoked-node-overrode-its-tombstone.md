# A revoked node overrode its tombstone at an emptied tracker

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A revoked and removed server kept running, and reached an emptied tracker first. It became a member again on every tracker, could never connect, and every `--wait` hung.

**Cause.** Another node supplied the tombstone while that session was still open, and the tracker of a live node adds it again.

**Fix.** A session overrides no tombstone if its certificate is revoked. An uploaded descendant of the newest record counts too, since a node's table can arrive before the tracker has stored its record.

**Rejected.** By reasoning: to override no tombstone until the tracker has caught up. It had done so, with the revoked node alone.

**Cost.** None.

**Second fix.** Another tester restarted that server while it alone reached the emptied tracker. Its departure and its registration raised the entry's generation above the tombstone's. A removal now advances the generation by 65,536, so only a tracker that has the tombstone can add the name again. That covers a tracker that is cut off too, which a rule about emptied disks would not.

**Tests.** `TestRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker`, `TestRestartedRevokedNodeOverridesNoTombstoneAtAnEmptiedTracker`.
