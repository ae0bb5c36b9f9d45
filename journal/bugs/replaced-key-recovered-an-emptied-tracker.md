# A replaced key recovered an emptied tracker

**Found by.** A model, as an independent tester.

**How it showed.** Two servers missed `rotate-key`, and the tracker lost its disk. The replaced key recovered it and rolled those servers back. With node credentials, it did the same through a tracker of its own.

**Cause.** A recovery needed the authority only if it left out most members.

**Fix.** It needs the authority too if a member has lost its disk. The command asks for it, and that tracker checks it.

**Cost and limits.** Operators must fetch `authority.key` for such a recovery, and the group then refuses changes until half of the servers have its record. Nodes do not check the approval, so another program with node credentials can still pass them a record of the replaced key.

**Tests.** `TestEmptiedMemberCommitsNoRecoveryWithoutTheAuthority`, `TestRecoveryOfAnEmptiedMemberNeedsTheAuthority`, `TestReplacedTrackerNamesADeadOriginAndWaitsForARecovery`.

**Expected failure.** `TestLedgerRefusesARecoveryWithoutTheAuthorityApproval` shows that a node's ledger accepts such a record. No program that relays one was written.
