# A departed server counted as continuous for its peers

**Found by.** A model, as an independent tester.

**How it showed.** By reading, and then in a unit test. A server shuts down cleanly, restarts without a tracker, and catches up from the origin. The trackers still take it for exited, so the origin alone confirms a rollback.
Another restarted server takes its answer for proof that this has not happened.

**Cause.** Agents took every peer that had caught up for continuous. Trackers require that a working group has confirmed it.

**Fix.** Agents require that too.

**Cost.** If every server has restarted since the trackers were lost, a further restart waits for the origins or a tracker.

**Test.** `TestOnlyAPeerThatCannotCountAsExitedReplacesTheOrigin`.
