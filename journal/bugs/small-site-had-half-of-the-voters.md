# A small site had half of the voters

**Found by.** A model, as an independent tester.

**How it showed.** With sites of 32 and 16 servers, a restarted tracker refused commands while the small one was cut off.

**Cause.** Each site had equally many voters.

**Fix.** Sites have voters in proportion to their reachable servers. Up to eight sites have one each in any case, so that each can confirm a command with an origin.

**Cost and limits.** With more sites, a small one may have no voter. A cut-off site with an origin is still awaited, since it can confirm commands.

**Tests.** `TestVotersAreInProportionToTheSites`.
