# Open: the lost record of an `unknown` command forks the fleet

**Found by.** A model, as an independent tester.

**How it showed.** One server stored a rollback that ended as `unknown`, and was stopped. The tracker lost its disk and confirmed v3. The server then ignored every command until `trackers recover`.

**Cause.** A node adopts only a descendant of its record.

**Fix.** None; see [the limit](../witnesses.md#what-no-system-can-do).

**Rejected or failed.** Emptied trackers that await every node were built once, and one dead server blocked them. On paper, the server could drop a record that its voters have replaced. But it cannot tell that record from a confirmed one that a snapshot has lost, which would then vanish silently.
In one execution it alone has stored the record. In the other the origin has too, the command has exited with 0, and the origin has since started from a snapshot. Every disk and message is then the same.
The first execution asks that a successful command ends every earlier `unknown` one, and the second that no confirmed command vanishes without a report.
Dropping the record could also take the server back from a release that it has activated, without a command. So the operator decides.

**Cost and limits.** The fleet reports two histories, and no confirmed command is lost.

**Tests.** `TestLostRecordOfAnUnknownCommandCausesNoFork`, an expected failure.
