# An emptied tracker followed another fleet

**Found by.** A model, by reading the manual.

**How it showed.** Two fleets shared credentials, and most nodes of one also listed the other's tracker. That tracker lost its disk while its own nodes were absent. It adopted the wrong history, and its fleet's commands failed until it was emptied again.

**Cause.** A tracker with an empty ledger took itself for the replacement of any group most of whose nodes connected to it.

**Fix.** It first probes that group's addresses. If only other trackers answer, it ignores that history for the life of the process, unless a record names it or `trackers recover` selects it.

**Rejected.** On paper: adopting only by `trackers recover`. A real replacement would then list no server, and let no new one join, until an operator acts. A tracker without a disk has no input that tells the two cases apart, so each fleet needs its own `init` for that.

**Cost and limits.** A replacement at a new address adopts its history up to 2.5 s later. A tracker that nodes list before `trackers add` reports them as ignored until then. If none of the other fleet's trackers answers, the inputs are those of a replacement, and it still adopts.

**Tests.** `TestEmptiedTrackerDoesNotFollowARunningFleetWhoseNodesAllListIt` and `TestEmptiedTrackerDoesNotFollowAnotherFleetThatListsIt`. `TestEmptiedTrackerDoesNotFollowAnotherFleetWhoseTrackersAreDown` was expected to fail.

**Later.** The rejected option replaced this fix: the tracker counts no nodes, and adopts only a history that has it as a member, or that its `--fleet` names ([fleet-identity.md](../fleet-identity.md)). The last test now passes, and has absorbed the second.

**Successors of deleted tests.** `TestEmptiedTrackerDoesNotFollowAnotherFleetWhoseTrackersAreDown`
