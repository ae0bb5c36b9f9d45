# A member that cannot dial the others blocked every command

**Found by.** A model, as an independent tester.

**How it showed.** One tracker's outbound connections were dropped, while the others still reached it. After a restart of another, or a split vote, every command failed with `the tracker group is electing a leader`.

**Cause.** A bootstrap took every member that answered a poll for a participant, and awaited a Raft message from each. Those travel on a connection that the sender dials.

**Fix.** A member says that it is available only to a caller that has answered its own poll within 1.5 s.

**Cost and limits.** None.

**Tests.** `TestMemberThatCannotDialBlocksNoBootstrap`.
