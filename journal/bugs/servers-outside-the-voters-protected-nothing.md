# Servers outside the voters protected no command

**Found by.** A model, as an independent tester.

**How it showed.** Most servers had joined since the last operator's command. A tracker that was rebuilt together with the origin resumed from one stale server, without a publisher's rollback that three others held. A cut-off host with the tracker, the origin and the first server confirmed a rollback alone.

**Cause.** An answer from every voter sufficed although all had lost their disks. The rule for the tracker's host counted half of the voters. A restarted tracker also took every silent server outside the voters for exited.

**Fix.** If a voter has lost its disk, the last resort awaits every ordinary node. The tracker's host needs half of all ordinary servers. The tracker probes up to 32 silent nodes outside the voters too.

**Cost and limits.** After such a loss, one dead server anywhere can require `trackers recover`.

**Tests.** `TestResumptionFindsEveryConfirmedRecord`, `TestEmptiedVoterMakesThePollAwaitOtherOrdinaryServers`, `TestTrackerHostAloneNeedsHalfOfAllKnownServers`, `TestSilentServerThatIsNoVoterHasNotExitedForARestartedTracker`.
