# A crashed canary timed the wait out, so no script rolled back

**Found by.** A model, as a lead; reproduced with real processes.

**Symptom.** The only canary died in its hook. So did both live servers of a rack whose other half was long dead. `--wait` ended as `timed_out`.

**Cause.** Silence failed a wait only through the report of a halted server, and none was left to halt. The soak time also counted dead servers as the half that it spares.

**Fix.** A wait fails once only servers remain whose crash the trackers attribute to the release, if they are canaries or outnumber those that are done. Each has a minute to return, or until `--timeout` if that is earlier or it repeats its hook. The soak time spares half of the live servers, and, since a tester showed that variant, omits cordoned ones too.

**Rejected.** The first version trusted every tracker, and a tester failed a good release by cutting off the only one. Reachable servers, and a closed connection, must now outnumber the servers that went silent too without having switched, and do so for 5 s: without that delay, the first servers to reconnect failed the wait. By reasoning: failing after 5 s, or for any one server. A restarted agent, or one power loss among 480 servers, would then roll back a good release.

**Cost.** A canary that loses power during its hook, for over a minute, recalls a good release.

**Tests.** `TestCrashesDuringHooksFailTheWait`, `TestSoakTimeSparesHalfOfTheLiveServers`, `TestSoakTimeSparesHalfOfTheUncordonedServers`.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. A server that is silent for a minute under a grant fails the wait (`TestWaitFailsOnlyForFinalFailures`). An earlier `--timeout` gives `timed_out`, since a network fault explains a shorter silence.

**Successors of deleted tests.** `TestWaitFailsOnlyForFinalFailures`, `TestSoakTimeSparesHalfOfTheAvailableServers`
