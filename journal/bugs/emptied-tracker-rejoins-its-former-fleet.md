# Open: an emptied tracker rejoins its former fleet

**Found by.** A model, as an independent tester.

**How it showed.** The host of a staging member was emptied and given to a new fleet, without `--fleet` and without `trackers remove`. It rejoined staging, and the new server activated staging's release.

**Cause.** A member is its address.

**Fix.** None. The tracker has the same disk, flags and messages as a member whose disk was replaced, which must rejoin by itself.
The new server has the same as a new server of the former fleet that lists one member, which must follow it. Only the operator knows of the move, and `--fleet` is how to state it.
The promises in conflict are that a minority returns with any disk and no command, and that fleets with the same credentials stay apart.

**Rejected or failed.** On paper: a mandatory `--fleet` ends the quick start without flags. A new node that refuses a record unless it lists most members would strand nodes whose flags predate `trackers add`.

**Cost and limits.** `--fleet` on the tracker or the server prevents it, and so does `trackers remove`.

**Tests.** `TestEmptiedMemberWithoutAFleetNameDoesNotRejoinItsGroup`, an expected failure.
