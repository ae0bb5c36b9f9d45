# A damaged ZIP archive in a tar archive was activated

**Found by.** A model, as an independent tester.

**How it showed.** A `.nemo` file with a damaged deflated member in an `.npz` file was published.

**Cause.** Checksums of deflated members were compared only in the outermost archive.

**Fix.** They are also compared in the uncompressed members of a tar or ZIP archive.

**Cost and limits.** Such a member of up to 64 KiB is searched again. Deeper archives, and those within a compressed stream, are not compared.

**Test.** `TestZipArchiveInATarArchiveIsComparedWithItsChecksums`.

**Expected failure.** `TestZipArchiveInACompressedStreamIsComparedWithItsChecksums`.
