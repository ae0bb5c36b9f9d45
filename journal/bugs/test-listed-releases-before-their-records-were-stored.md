# A test listed releases before an emptied tracker had stored their records

**Found by.** A model, in one run on a loaded machine. That run's output was lost.

**How it showed.** `TestEmptiedTrackerRecoversRecordsAndServers` failed once, and then passed 304 runs. With 600 ms added to the tracker's writes and calls, it failed again: an entry of `releases` had no operator.

**Cause.** An emptied tracker serves commands from the newest record, and stores the older ones in the background. `releases` warned that its list was incomplete, so its answer was true. Whether the first failure had this cause is unknown.

**Fix.** The test waits for the older records, and requires that warning until then. The product is unchanged.
