# A release that ended its hosts passed through every ephemeral server

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** With `--expire-after 3s`, or if the agent got SIGTERM during its hook, every server of a rack was granted in turn.

**Cause.** The controller inferred a clean exit from a removal that preceded its own timeout, and excused an exit during a grant.

**Fix.** The leader lists a removed server for a minute after its last report. An expiry, and an exit during the activation, are silences as on any other server.

**Cost and limits.** A scale-in during a hook holds a slot for a minute, and then counts as a failure.

**Tests.** `TestReleaseThatEndsEphemeralServersReachesTwoOfARack`, `TestExpiryDoesNotShortenTheSilenceOfAServer`.
