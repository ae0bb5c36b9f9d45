# A slow tracker confirmed no switch

**Found by.** A model, as an independent tester.

**How it showed.** A proxy delayed the tracker's messages by 5.2 s. None of 38 servers without hooks activated its verified release within a minute.

**Cause.** A server forgot its [request for a confirmation](cut-off-agent-activated-a-withdrawn-release.md) once that was overdue. The late answer restored the leader, which ended the poll of the peers and caused a new request.

**Fix.** The request stays. A late answer may precede a rollback, so it confirms nothing, but triples the time allowed for the next one.

**Second fix.** That limit returned to 5 s for each release. With a `publish` every 8 s, the next release superseded every second request, and 38 of 40 servers activated none of 8. A request now inherits the limit of a recent one, reduced to what its answer needed.

**Cost.** A tracker that takes 5 to 15 s must answer twice, and one that takes up to 45 s three times. One switch took 11 s at a delay of 5.5 s, 46 s at 15 s, 91 s at 30 s and 201 s at 50 s.
With an inherited limit, a rollback up to that long before the switch can be too late, as it can after a repeated request. A release that is superseded before its answer arrives is skipped.

**Tests.** `TestOverdueRequestToTheLeaderIsNotReplaced`, `TestConfirmationServesOneSwitchForALimitedTime`, `TestSlowLeaderConfirmsFrequentReleases`, `TestCanceledRequestConfirmsNoSwitch`.
