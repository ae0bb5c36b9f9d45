# A server cannot dial voters that have joined without its knowledge

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** A server is stopped, or cut off from the trackers. Other nodes join, and a command names them as voters. Without a tracker the server then activates nothing, although every other node runs.

**Cause.** A regression of the change to named voters. Its membership lacks those nodes, and peers [send the addresses of the voters](joined-origins-were-awaited-needlessly.md) only if all of those are origins.

**Open.** No fix was attempted. Peers would have to send every voter, or those that a request names as unknown. The wait ends when a tracker returns.

**Test.** `TestRestartedServerDialsServersThatHaveJoinedTheVoters` is an expected failure.
