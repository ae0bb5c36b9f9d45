# A replaced key recovered an emptied tracker

**Found by.** A model, as an independent tester.

**How it showed.** Two servers missed `rotate-key`, and the tracker lost its disk. The replaced key recovered it and rolled those servers back. With node credentials, it did the same through a tracker of its own.

**Cause.** A recovery needed the authority only if it left out most members.

**Fix.** It needs the authority too if a member has lost its disk. The command asks for it, and that tracker checks it. A node also refuses a recovery of its own newest record that omits most members without the approval.

**Cost and limits.** Operators must fetch `authority.key` for such a recovery, and the group then refuses changes until half of the servers have its record.

**Tests.** `TestLedgerRefusesARecoveryWithoutTheAuthorityApproval`, `TestEmptiedMemberCommitsNoRecoveryWithoutTheAuthority`, `TestRecoveryOfAnEmptiedMemberNeedsTheAuthority`, `TestReplacedTrackerNamesADeadOriginAndWaitsForARecovery`.

**Still open.** The node's check stops no program that was written to pass it. Such a program needs no recovery: it relays an ordinary child that the replaced key has signed, with node credentials.
A node that has missed the rotation receives the same bytes as if no rotation had happened and a peer relayed a real command, which it must adopt while the trackers are down.
Only a signature of the trackers could separate the two, and every node's credentials can run a tracker ([the argument](../commit-evidence.md#what-no-system-can-fix)). `TestLedgerRefusesARecordThatNoTrackerHasCommitted` is an expected failure.
