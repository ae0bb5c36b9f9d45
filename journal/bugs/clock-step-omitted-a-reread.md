# A backward clock step after a restart omitted a reread

**Found by.** A model, as an independent tester.

**How it showed.** A cordoned server downloaded v2 and restarted, and its clock was set back by an hour. After `uncordon` it activated a rotted byte.

**Cause.** The time at which the server had learned of v2 was restored without a monotonic reading. The end of the cordon therefore compared as earlier, and required no new read.

**Fix.** The restored time is derived from the present one, and keeps its monotonic reading.

**Cost.** None.

**Tests.** `TestRestoredSelectionTimeHasAMonotonicReading` covers the cause. Only the tester's script steps the clock of a process.
