# A routine renewal readmitted a revoked host

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** `certificate renew` of every host gave a revoked one a valid certificate. A certificate that another copy of the operator directory had renewed survived a revocation by name.

**Cause.** A revocation listed only the serials that its directory knew, and `renew` checked none.

**Fix.** A revocation by name also lists a name serial, which covers every certificate of that name and version. A renewal keeps the version, so it cannot escape, even offline. `renew` refuses a certificate that `revoked.crl` or the fleet revokes, unless `--readmit` is given. That flag and `issue` select the next version. Records keep their format.

**Rejected.** Revoking a name up to a time misses a later renewal. Linking each renewal to the serial before it would break the revocation of a replaced certificate.

**Cost.** One more entry for each revoked name, so a list may have 20,000. Earlier nodes ignore name serials. An earlier binary, or a copy of the directory that lacks the revocation and has no `--tracker`, issues a revoked certificate for that name. Such a copy still renews one that was revoked by its serial.

**Tests.** `TestRevocationByNameCoversTheCertificatesOfAnotherOperatorDirectory`, `TestRevokedServerReceivesNoRelease`.
