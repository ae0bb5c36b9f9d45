# A moderately slow transit site limited the sites behind it

**Found by.** A model, by reading the [bypass of slow suppliers](slow-supplier-limited-healthy-racks.md).

**How it showed.** In a chain of three sites whose middle one has 15% of the rate, the last site took 7.2 floors (simulated). Below a tenth of the rate, the middle one was bypassed.

**Why it was left open at first.** Let the last site finish when the middle one holds the share f. A whole copy has then entered the middle site, of which 1 − f only passed through. That share must enter again, which makes 2 − f copies into the site.
But it can enter from the last site, over the idle direction of that link. Each direction of each link then carries one copy, so the limit is now one of links, and not of sites.

**Fix.** `slowrelay.go` treats a slow transit site like one without servers, for a trial of a few seconds and then while the site gains 1.3 times as many pieces as the transit site.
That comparison needs no baseline: if the link into the transit site is the limit, the transit site fetches the trial's pieces back and keeps up. A site whose racks exchange pieces without waiting says so, and gets no trial.

All figures are simulated. The fast chain has four sites, 25 Gbit uplinks, 9 to 10 Gbit links at 120 ms, and 60 GB.

| Case | Before | After | Most copies on a link, after |
|---|---|---|---|
| The chain above, three seeds | 7.2 floors | 1.53 to 1.54 | 1.11 |
| Fast chain, second site at 1.25 Gbit | 8.1 bounds | 1.22 to 1.24 | 1.00 |
| The same site as the hub of two | Not run | 1.27 | 1.37 |
| Second and third site at 1.25 Gbit (**open**) | Not run | 1.55 to 5.0 | 1.92 |
| Second and third site at 3.75 Gbit (**open**) | Not run | 2.8 | 1.02 |
| `random/5075`, last server | 42.6 s | 27.7 s | 1.22 |

**Cost.** Of the 24 networks from `random/5061` on, four now send more than 1.1 copies into a site (up to 1.87), and three more than 1.1 over one link (up to 1.29). In one of them no site gains.
A healthy fast chain of single racks pays 1.5% for its trials.

[Later changes](../small-sites.md) took the two open cases to 2.1 and 1.8 bounds, with 1.82 and 1.50 copies. [Further ones](../full-target.md) closed them, at 1.34 and 1.30 bounds with 1.02 copies.

**What failed.**

| Attempt | Result |
|---|---|
| A lower gain for the existing bypass | 1.8 floors on the small chain. At gigabit rates its trial of 8 pieces ends within a second. |
| Keep the bypass while the transit site is behind | It never ended after a recovery: 2.0 copies into that site. |
| A trial once a distant site leads by one period | 1.22 to 1.28 copies into the sites of healthy chains. It takes four periods. |
| Trials on a scheduler whose process stalls | Up to 1.54 copies with stalled agents. |
| Limit the transit site to a sixteenth of each window | 2.2 instead of 1.2 bounds with a site at 3.75 Gbit. |

**Tests.** `TestModeratelySlowTransitSiteIsBypassed` failed before. `TestSlowTransitSiteIsBypassedOnFastLongLinks` and `TestSlowHubIsBypassed` cover fast links, `TestTwoSlowTransitSitesInARowAreBypassed` covers two sites, and `TestTransitSiteBehindASlowLinkIsNotBypassed` bounds the cost.

The changes that closed the cases of two slow sites were [taken out](../reverted-speed-work.md), so both are expected failures again.
