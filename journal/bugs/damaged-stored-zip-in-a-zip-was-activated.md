# A damaged stored ZIP archive in a ZIP archive was activated

**Found by.** A model, as an independent tester.

**How it showed.** A `.keras` file with a truncated or damaged uncompressed `.npz` member was published.

**Cause.** Only the deflated members of the inner archive were compared with their checksums.

**Fix.** A stored `.npz` or `.zip` member needs a directory, and its stored members are compared too.

**Cost and limits.** Such a member is read once more before the upload. Members with other names are not compared, so that large checkpoints are read once.

**Tests.** `TestStoredZipArchiveInAZipArchiveIsComparedWithItsChecksums`.
