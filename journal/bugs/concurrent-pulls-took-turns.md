# More than eight concurrent pulls of old releases took turns

**Found by.** A model, reading the code.

**How it showed.** Only in a unit test. Beyond its 32 newest rollback releases, a node served the last eight that were requested. A ninth displaced the first, whose pull would repeat its request after a stall of 5 s, and displace the next.

**Cause.** Peers accept a limited number of pieces from one node, and each requested release was counted as if it had the most that a manifest allows.

**Fix.** Each counts with its own pieces, against the same total of 8,388,608.

**Cost and limits.** The first request for such a release parses its manifest. Pulls take turns beyond that total, or beyond 1,024 releases.

**Tests.** `TestRequestedReleasesAreLimitedByTheirPieces`.
