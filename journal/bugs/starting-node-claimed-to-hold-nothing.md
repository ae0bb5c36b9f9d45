# A new origin was ready while the old one loaded its store

**Found by.** A model, as an independent tester.

**How it showed.** `/readyz` of a new origin succeeded without the rollback releases, so retiring the old origin lost them.

**Cause.** A node that was starting answered with an empty list of holdings.

**Fix.** It answers with an error. An origin that lacks a release without a known holder waits for such an origin or server.

**Cost and limits.** A server that does not answer delays no readiness, since a large fleet always has one. A node of an earlier version still answers with an empty list.

**Tests.** `TestStartingNodeDoesNotClaimToHoldNothing`.
