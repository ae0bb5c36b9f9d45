# A closed connection counted as an exit

**Found by.** A model, as an independent tester.

**How it showed.** While a sole tracker's name moved, the old and the new tracker both confirmed commands, and a rollback was lost. A proxy that closed the connections of running servers did the same.

**Cause.** A server whose connection closed before any timeout did not count against a command, but an emptied tracker resumed from it.

**Fix.** Without an origin, half of the [voting servers](../witnesses.md#rule) must store a record, whatever the others have done. Where an exit still matters, the node must have announced it, or its address must refuse a dial. If the name moves back, the first node that returns makes the old tracker resume as after a restart.

**Cost and limits.** Commands end as `unknown` while most servers and every origin are down. A tracker that cannot dial the nodes takes killed ones for silent.

**Tests.** `TestClosedConnectionIsNoExit`, `TestTrackerWhoseNameMovesBackConfirmsNothingBesideItsReplacement`, `TestRecordOnAMinorityOfTheServersIsNotConfirmed`.
