# A slow tracker confirmed no switch

**Found by.** A model, as an independent tester.

**How it showed.** A proxy delayed the tracker's messages by 5.2 s. None of 38 servers without hooks activated its verified release within a minute.

**Cause.** A server forgot its [request for a confirmation](cut-off-agent-activated-a-withdrawn-release.md) once that was overdue. The late answer restored the leader, which ended the poll of the peers and caused a new request.

**Fix.** The request stays. A late answer may precede a rollback, so it confirms nothing, but triples the time allowed for the next one.

**Cost.** A tracker that takes 5 to 15 s must answer twice, and one that takes up to 45 s three times.

**Tests.** `TestOverdueRequestToTheLeaderIsNotReplaced`, `TestConfirmationServesOneSwitchForALimitedTime`.
