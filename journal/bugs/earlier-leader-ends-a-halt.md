# A leader of an earlier version ends a halt (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** During an upgrade, a plan with `--max-failures 2` halts on the only server of its step, and two servers join that step. A tracker that has not been upgraded becomes the leader, and the release reaches every server without a command.

**Cause.** That version has no `halting_count`, and derives the halt from the present servers. It ends such a halt in its own fleets too.

**No fix.** No stored field keeps that leader halted: it computes the halt again in each pass. Upgraded members could withhold their votes from it, but a group that needs it as its leader would then commit nothing, not even a `rollback`. The upgrade steps say to add no server to the step of a halted plan.

**Test.** The expected failure `TestLeaderOfAnEarlierVersionEndsNoHaltOfAStepThatServersHaveJoined` shows the cause.
