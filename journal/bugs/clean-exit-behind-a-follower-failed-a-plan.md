# A clean exit failed a good plan with three trackers

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A scale-in during a bake ended as "went silent after its activation", and the fleet rolled back.

**Cause.** The leader kept a follower's copy of the server's entry, which lacked the departure, and listed it also after the removal.

**Fix.** The leader uses the later of the two entries, and drops the copy once it reaches the server. A follower also relays departures and tombstones.

**Cost and limits.** A tracker of an earlier version writes tombstones without a cause, which count as silence. So avoid a scale-in during a plan while the trackers are being upgraded.

**Tests.** `TestCleanExitBehindAFollowerIsNoSilence`, `TestStaleFollowerAddsNoServerWhoseTombstoneIsCompacted`.
