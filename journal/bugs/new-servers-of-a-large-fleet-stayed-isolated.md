# New servers of a large fleet stayed isolated without the origin

**Found by.** A model, which ran `faults/origin-lost` with 480 servers. The suite runs it with 18.

**How it showed.** Every server had the release after 48 s, but only 196 had activated it after 100 s, and the run was stopped unfinished after 210 s. The fifth version takes 48 to 50 s. That broke P6.

**Cause.** A regression of [the check for isolation](cut-off-agent-activated-a-withdrawn-release.md). The emptied tracker had no leader, so each server needed answers. Those of new servers are not relayed, so none reached a majority.
One direct answer of the only server among the voters would have sufficed. But a relayed one, which cannot show that it has kept running, ended the requests to it, and also replaced a direct one. A fleet of up to 32 nodes asks every node directly.

**Fix.** A server asks a voter whose direct answer would complete a quorum, and keeps the time of that answer. The scenario then took 49 s.

**Cost.** At most one more request in each round, while a server lacks a quorum.

**What failed.** A first test had no dead origin, so every server chose the right voter at once, and it passed without the fix.

**Test.** `TestNewServersOfALargeFleetFindTheirOnlyContinuousVoter`.
