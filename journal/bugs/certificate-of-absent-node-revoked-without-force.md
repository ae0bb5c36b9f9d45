# An absent origin's shared certificate was revoked without `--force`

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Only the origin used the shared certificate. It was down, and the tracker had lost its disk. The revocation exited with 0, and locked the origin out.

**Cause.** One node with an unknown certificate was tolerated, a rule from before [one holder of a shared certificate](shared-certificate-of-one-node-revoked-without-force.md) sufficed for a refusal.

**Fix.** Any node whose certificate is unknown makes a new revocation need `--force`.

**Cost.** In that state, so does the revocation of that node's own certificate.

**Test.** `TestCertificateThatAnAbsentNodeMayShareIsNotRevokedWithoutForce`.
