# A lost change of members formed two groups

**Found by.** The seeded simulation, once it used the new voters.

**How it showed.** One tracker committed the removal of a member, and was cut off. The other new member lost its disk, and resumed with the removed one. After losing it again, it joined the first tracker. Both groups confirmed commands, on disjoint nodes.

**Cause.** A member that has kept running lets a group start without asking the nodes. That holds only for the majorities of its own members.

**Fix.** Until the new members have worked and a quorum of the nodes has stored the change, that shortcut needs every previous member among the participants to have kept running.

**Rejected or failed.** To end the condition as soon as a quorum of the nodes had the change did not suffice: the other group had resumed before.

**Cost and limits.** A member that restarts just after `trackers add` or `remove` waits for the nodes.

**Tests.** `TestRandomHistoriesAreLinearizable`, seed 6.
