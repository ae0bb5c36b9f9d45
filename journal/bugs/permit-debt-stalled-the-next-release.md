# A capped rollout beside silent servers stalled the next release

**Found by.** A model, as an independent tester. No release had the bug.

**How it showed.** Seven of the eight nodes in the origin's rack lost power under `--rack-egress`. After a rollout of 48 MiB, a release of 1 MiB waited 64 s on an idle network.

**Cause.** Other sites granted permits from their share of the whole cap. The source's scheduler charged them at the eighth that its [silent servers](stopped-servers-throttled-healthy-sites.md) left, so the debt grew throughout the rollout.

**Fix.** The shares of silent servers are reverted, so both sides use the same cap. The release now arrives within a second.

**Cost.** A [partitioned rack](partitioned-rack-doubled-its-cap.md) can reach twice its cap again.

**Test.** `TestCappedLinksAreFullAfterServersAndTheirSchedulerExit` covers the reduced egress. The stall has no test of its own; its reproduction was run again.
