# Old agents behind a partition exceeded the limit of their rack

**Found by.** A model, as an independent tester.

**How it showed.** Three old agents of five were cut off, and two hooks ran at a limit of one.

**Cause.** The controller granted a slot without them, and they need only half of their rack.

**Fix.** An unreachable old agent that has yet to activate the release holds a slot, except against a rollback to a good release.

**Cost.** A rack with a dead old agent may wait for `cordon` or `remove-node`. Trackers that have restarted since its last report do not know that it is old.

**Tests.** `TestUnreachableOldAgentOccupiesASlotUntilItIsCordoned`.
