# A departed server counted as continuous for its peers

**Found by.** A model, as an independent tester.

**How it showed.** By reading, and then in a unit test. A server shuts down cleanly, restarts without a tracker, and catches up from the origin. The trackers still take it for exited, so the origin alone confirms a rollback.
Another restarted server takes its answer for proof that this has not happened.

**Cause.** Agents took every peer that had caught up for continuous. Trackers require that a working group has confirmed it.

**Fix.** Agents require that too. The first version still exempted the agent itself: a later tester saw such a server lose the origin, and activate a withdrawn release.
The origin's last answer counts for a minute, so that tester's case, which switches after 49 s, still fails as [a server that has yet to notice the partition](cut-off-agent-activated-a-withdrawn-release.md). With a download of twice that time, it failed before the fix and passes now.

**Cost.** If every server has restarted since the trackers were lost, a further restart waits for the origins or a tracker.

**Tests.** `TestOnlyAPeerThatCannotCountAsExitedReplacesTheOrigin`, `TestOnlyAServerThatCannotCountAsExitedNeedsNoOrigin`.
