# Restarted servers missed the voter that had kept running

**Found by.** A model, as an independent tester, with 80 servers.

**How it showed.** The tracker, the origin and all servers but one voter were killed, and the servers started again. They downloaded the release, but 41 had not activated it after 10 s, and 6 after 90 s.

**Cause.** A relayed answer ended the requests to that voter, but did not say that it was continuous. Each server needed a direct answer by chance.

**Fix.** A relayed answer carries that fact. It counts only if the voter gave it after the start of the process, like the answer itself.

**Rejected.** On paper: asking every voter directly takes 32 handshakes on each server, all at the same 32 nodes.

**Cost.** Two bytes for each relayed answer. Agents of the fifth version relay none.

**Still open.** If the only server that has kept running is no voter, the others wait for a tracker or the origin. It proves nothing: the origin and any other server that is no voter may have confirmed a command while it was cut off.
A proof would take an answer from every server, and a probe of every server before an origin confirms a command alone. Both grow with the fleet, and one dead server would void them. This was not built.

**Tests.** `TestRestartedServersOfALargeFleetFindTheirOnlyContinuousVoter`, `TestRelayedContinuityFromBeforeTheStartDoesNotCount`, `TestOnlyARecentAnswerShowsThatAVoterIsContinuous`. Expected failure: `TestRestartedServersCatchUpBesideAContinuousServerThatIsNoVoter`.
