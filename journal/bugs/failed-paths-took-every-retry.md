# Failed paths took every retry of an importer

**Found by.** A model, with a random search in the simulator for faults that never end.

**How it showed.** The servers of one site accepted no connections, but could dial a complete site. Six of nine never finished. One run of real processes did not stall.

**Cause.** An importer that has failed gets one transfer at a time, and a complete rack of its own site is tried first. With two such racks, the backoff of one had always ended when the other timed out. The working path never had a turn.

**Fix.** While every importer of a rack has failed, a repeatedly failed path from another rack is skipped if a healthier rack or site has a needed piece for it.

**Cost.** None. The failed path is tried again after the next success.

**Test.** `TestServersThatAcceptNoConnectionsFinish`, whose case in another site timed out before the fix.
