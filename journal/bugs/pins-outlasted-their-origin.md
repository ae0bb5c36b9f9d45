# The pins of a stopped or restarted origin blocked a rollback

**Found by.** A model, as an independent tester of [an earlier fix](refill-pin-blocked-a-rollback.md).

**How it showed.** An emptied origin pinned v2 on two full servers during a pause, and then stopped or restarted. `rollback v1` left both at `disk is full` for 3 minutes, although a third server held v2.

**Cause.** Each process pinned under a random ID, so no other could end its pins, and a shutdown did not end them.

**Fix.** The ID of the pins derives from the node name. An origin that lacks a release first requests its pins, and then ends any on every other server. A shutdown ends them too, except where every holder already waits for the refill, since those would delete the last copies at once.

**Cost and limits.** One more request to each server, and up to 6 s at a shutdown if one is silent. Servers may evict a last copy while the origin is stopped. Pins still last up to 3 minutes if the origin is killed and stays down, or lacks nothing after its restart.

**Tests.** `TestPinsOfAnEarlierOriginProcessBlockNoRollback` failed before the fix, for both cases.
