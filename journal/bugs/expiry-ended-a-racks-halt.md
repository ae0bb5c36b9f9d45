# The expiry of a silent server ended its rack's halt

**Found by.** A model, as an independent tester.

**How it showed.** A server was killed during its hook, and held its rack's only slot. At its expiry the rest of the rack switched.

**Cause.** The halt counted only listed servers.

**Fix.** A granted or observed server counts until a clean exit or an operator removes it.

**Cost and limits.** A small rack waits for `clear-halt` after a preemption during a hook.

**Test.** `TestReleaseThatEndsEphemeralServersHaltsItsRack`.
