# The audit log lacked a gap, or had a false one

**Found by.** Models, as independent testers.

**How it showed.** After a tracker's restore, or the loss of the two trackers that had seen a rollout, its failures were missing without a `gap`. An emptied tracker that started before the intact ones added a permanent false `gap`.

**Cause.** The gap for rollouts depended only on whether the tracker's own log was empty.

**Fix.** A command that no log has, and that precedes the tracker's start, gets the gap if the tracker's log is empty or restored. [Checkpoints](restore-lost-a-failure-without-a-gap.md) reveal the other losses. A tracker that does not lead records such commands only once every member has answered. A leader never takes a command of its own term for an old one, so an operator's slow clock adds no gap. A later tester restored a backup from the middle of a rollout, after which only a `retry-hook` was missing, so any such command now gets the gap while a rollout has no result (`TestGapFollowsAnyRestoredCommandDuringARollout`).

**Rejected.** To defer the leader's gap until every member has answered: events would be missing without a gap for as long as one is down.

**Left.** The gap stays if a member with the events returns after a majority has resumed without it. It was true when it was recorded.

**Tests.** `TestEventsHaveAGapAfterTheRestoreOfATracker` and `TestGapFollowsOnlyCommandsWhoseRolloutsNoLogCanHave`.
