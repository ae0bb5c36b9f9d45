# Direct imports starved the leases of a large site

**Found by.** A model, in a trace of `target/101`.

**How it showed.** For 50 s after an outage, the link into a site of 17 racks was full, and the site stayed at 1% of the release (simulated, scale 64). An earlier run had 1.83 copies on that link.

**Cause.** The regular supply was slow, so servers tried direct imports. Any bytes beat no bytes, so each kept its own, which slowed the leases further. With 77 of them, none completed a piece that it could have shared.

**Fix.** A direct import lasts only at a rate that completes a piece in 4 s, or within its backoff. That grows with each failed trial, so a very slow sole path is still used.

**Cost.** A server whose only path is very slow repeats its direct import until the backoff covers a piece.

**Test.** `TestDirectImportsOfALargeSiteDoNotStarveItsLeasesAfterAnOutage` had 2.0 GB after a minute, and has 4.9. Its pieces have 16 MiB; smaller ones need more servers for the same effect.
