# A revocation by name revoked a tracker without --force

**Found by.** A model, as an independent tester.

**How it showed.** Another copy of the operator directory had renewed the tracker's certificate. `certificate revoke NAME` revoked the sole tracker, and later commands failed.

**Cause.** The guards examined only the known serials, but the record also revokes the name. A tracker reports only its serial.

**Fix.** `checkTrackerNames` compares the name in each tracker's TLS certificate with the revoked names.

**Cost and limits.** One handshake for each tracker. While one does not answer, a repeated revocation of a node's name needs `--force` too.

**Test.** `TestRevocationByNameRefusesATrackerWithAnUnlistedCertificate`.
