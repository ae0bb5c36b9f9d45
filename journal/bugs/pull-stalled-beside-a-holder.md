# `pull` stalled beside a running holder

**Found by.** Models, as independent testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a firewall that admits only the origins, the pull of a retained release timed out. | It asked one random source at a time for the manifest, at 6 s for each silent one. | Origins and servers are asked independently, each source once before any again. | `TestEverySourceIsAskedOnceBeforeAnyIsAskedAgain` |
| Without trackers it never turned to the origin. | Only a snapshot ran the stall timer. | A timer selects the sources from the last snapshot. | `TestPullWithoutTrackersTurnsToTheOrigin` |
| Servers counted as holders of a delta base, but answered without its manifest, which was reported as a hash mismatch. | They reported every release that they keep, but served only rollback releases. | A node serves on request whatever it reports. | `TestPullGetsADeltaBaseFromTheServers` |
| Without an origin, it got no piece of a streamed release whose files were published again much later. | It used the old record's ID, and servers offer only their own. | It takes the ID from the holder's answer. A first fix took it from the channel's recent releases, which missed other channels. | `TestRepublishedContentIsRequestedUnderTheIDOfItsHolder` |

**Cost.** Up to two requests for a manifest at once, instead of one.
