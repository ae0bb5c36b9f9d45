# The last server of a large fleet never collected every voter

**Found by.** A model, with 480 nodes in virtual time.

**How it showed.** The trackers were silent, the origin was gone, and every server answered. One server with a verified release did not switch within ten minutes.

**Cause.** It asked one voter in each round, and relied on the answers that its peers collect. Peers that have switched collect almost none, so the first of the 32 answers expired before the last arrived.

**Fix.** It asks one more voter after every three rounds without a quorum, and up to eight.

**Cost.** If all 480 servers wait at once, they make about 3,050 calls between racks instead of 2,850.

**Tests.** `TestLastServerOfALargeFleetCollectsTheAnswerOfEveryVoter`.
