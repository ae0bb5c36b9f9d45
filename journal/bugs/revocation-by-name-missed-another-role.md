# A revocation by name missed a certificate of another role

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** `ci` was a viewer in a copy of the operator directory, and later became a publisher in the original. `certificate revoke ci` from the copy exited with 0, and `ci` still activated a release.

**Cause.** A name serial includes the role, and the command listed only the role that its `issued.crt` has.

**Fix.** A client's name is revoked as a publisher, a viewer and a downloader. A node's name stays separate, since revoking it needs the checks of its holders.

**Test.** `TestRevocationByNameCoversARoleThatAnotherOperatorDirectoryHasIssued`.

**Cost.** Three of the list's 20,000 entries for a client's name, formerly one.
