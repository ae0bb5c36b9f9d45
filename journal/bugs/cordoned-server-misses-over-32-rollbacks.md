# A cordoned server that missed over 32 rollbacks kept a withdrawn release

**Found by.** A model, by reading the limit of [`reselections`](second-rollback-hid-the-first-from-a-cordoned-server.md).

**How it showed.** A stopped, cordoned server on v2 missed `rollback v1`, and then over 32 rollbacks to ever newer releases. It returned, and kept v2 until `uncordon`.

**Cause.** The cordon forbids the later rollbacks, and the record had dropped the first.

**Fix.** One entry decides for each server. Beyond the last 32, a command keeps that entry for the last report of every known server. If a report or the snapshot is missing, or a cordoned name has no node, it drops nothing. A model's test found the first version wrong after an emptied tracker and for an expired server.
Released nodes refuse a record with more than 32, which ruled this out until processes of other versions were refused.

**Rejected.**

| Option | Why not |
|---|---|
| Drop the newest entries instead (built) | Of 40 servers that each stopped before another of 40 rollbacks, five still missed theirs. |
| Follow the oldest remaining rollback | It activates a newer release under the cordon. |
| Refuse the rollback that exceeds the limit | A stopped server then blocks the fleet's rollback. |
| Keep every rollback | Each pass of the controller visits each, and a fleet gains one with almost every rollback. |

**Cost and limits.** One entry for each distinct release of a stopped server, up to 4,096 as for cordons. A server that `remove-node` has forgotten has only the last 32.

**Test.** `TestCordonedServerFollowsARollbackBeyondTheReselectionLimit`, with those 40 servers and 100 rollbacks.
