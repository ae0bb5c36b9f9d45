# A read ignored a slow tracker of another fleet

**Found by.** A model, as an independent tester.

**How it showed.** `releases` listed the trackers of two fleets, of which one was suspended. It showed the other's fleet without a word.

**Cause.** A tracker outside the group is awaited for 3 s, and then was dropped.

**Fix.** The snapshot names each such tracker that has timed out, and `status` and `releases` warn of it.

**Cost and limits.** The read still succeeds: a silent tracker may be a former member whose host is gone, and no wait tells the two apart.

**Tests.** `TestReadNamesASilentTrackerOutsideTheGroup`.

**Expected failure.** `TestReadFailsBesideASilentTrackerOutsideTheGroup`.
