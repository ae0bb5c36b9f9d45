# A damaged ZIP archive in a tar archive was activated

**Found by.** A model, as an independent tester.

**How it showed.** A `.nemo` file with a damaged deflated member in an `.npz` file was published.

**Cause.** Checksums of deflated members were compared only in the outermost archive.

**Fix.** Stored and deflated members are compared at any depth, also within a compressed stream, whose search reads them anyway.

**Cost and limits.** An uncompressed ZIP archive in a ZIP archive, or two archives deep, is read once more. A nested archive that ends early is refused only under a name in `.zip` or `.npz`, since any other may be a volume. None of 1,001 real archives was refused within a `.tar.gz` file.

**Tests.** `TestZipArchiveInATarArchiveIsComparedWithItsChecksums`, `TestZipArchiveInACompressedStreamIsComparedWithItsChecksums`.
