# Shared site links carried two or three times their cap

**Found by.** A model, as an independent tester.

**How it showed.** Under a cap of 20 Mbit/s, the link from a hub without nodes carried 58, and one between two hubs 40. So did the link from a site of 13 racks to two sites that could not reach each other.

**Cause.** A scheduler paced each exporting site, and their sum only at a first hop that had members. A split site also searched its importers' lists for the name of the site, while they hold names of groups.

**Fix.** Each site link on a shortest route has its own pacing, which every transfer and permit over it is charged to. A group searches for its own name. The three links now carry 19.5 to 19.7 Mbit/s.

**Cost.** The scheduler does not know which of two equally short routes the packets take, and charges both.

**Tests.** `TestSiteLinkCapCoversSourcesBehindAHubWithoutNodes`, `TestSiteLinkCapCoversSeveralExportersAndImporters`, `TestSiteLinkCapCoversSeparatedImportersOfASplitSite`.
