# Old answers of peers confirmed a switch

**Found by.** A model, as an independent tester.

**How it showed.** A server without the tracker had verified v2, and had answers from the origin and one server. Its site was then cut off, and `rollback v1` exited with 0. Two servers of its site started 20 s later and completed the quorum, so it activated v2.

**Cause.** Every answer since the verification counted for a minute, so a quorum could have answers from both sides of a rollback.

**Fix.** While most trackers are silent, the quorum must have answered within the last 5 s. If an older answer completes it, the server discards all answers and collects a new quorum.
Each such repetition triples the limit, since a large fleet or a slow link may need longer. The leader's confirmation has [the same rule](slow-tracker-confirmed-no-switch.md).

**Cost.** A server that needs over 5 s for a quorum collects it two to four times. The benchmarks were not repeated.

**Limit.** A rollback within the limit before the switch is concurrent with it. No fixed limit can both exclude that and let a server with slow answers switch.

**Tests.** `TestAnswersFromBothSidesOfAPartitionConfirmNoSwitch`, `TestLastServerOfALargeFleetCollectsTheAnswerOfEveryVoter`.
