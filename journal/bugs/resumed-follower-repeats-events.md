# A resumed follower repeats events after the trackers lose their disks

**Found by.** A model, as an independent tester.

**How it showed.** `events --follow --after ID` appended events that the audit log already had.

**Cause.** From reading the code: an emptied tracker records the restored commands first, and derives rollout events again after them. `--after` cuts at an index.

**Fix.** None; this is **open**, and no fix was attempted. Skipping by position would lose the later events of an earlier rollout.

**Cost and limits.** The repeated events keep their IDs, so a reader can remove them.

**Tests.** `TestResumedFollowerSkipsARolloutEventThatIsDerivedAgain` is an expected failure. It shows the cut, not the loss of the disks.
