# A ZIP member without its signature was activated

**Found by.** A model, as an independent tester.

**How it showed.** `publish` accepted an `.npz` file with a damaged header of a later member, and a `.keras` file whose `.npz` member had only zeros.

**Cause.** Each check skipped what it could not parse.

**Fix.** A header that the directory names must be valid. A member named `.npz` or `.zip` must not start with zeros, and one named `.npz` must not be empty.

**Cost and limits.** Within a compressed stream, the headers are counted against the end record. That is omitted for an archive with a comment, encryption or a rare method.

**Tests.** `TestZipMemberWithADamagedHeaderIsRefused`, `TestStoredZipArchiveInAZipArchiveIsComparedWithItsChecksums`.
