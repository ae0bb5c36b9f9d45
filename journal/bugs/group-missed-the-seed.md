# A group took itself for the entry group for 5 s

**Found by.** A model, in a trace of a site of 128 racks.

**How it showed.** After the scheduler of the origin's group was killed, another group imported almost nothing for 5 s (simulated).

**Cause.** The successor advertised the content before the origin had reported to it. It sent the later change of `has_seed` only with the next heartbeat, and groups that exchange no pieces send one every 5 s.

**Fix.** That change is sent at once. The slowest server then held 55% after 16 s, against 37%.

**Cost.** One more message for each change of `has_seed`.

**Test.** `TestSeedIsAdvertisedBeforeTheNextHeartbeat`.
