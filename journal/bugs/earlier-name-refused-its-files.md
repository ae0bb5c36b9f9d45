# A name from an earlier version refused its own files

**Found by.** A model, by reading the [replacement of CRC-32C](name-accepted-other-content.md).

**How it showed.** A release whose files had inherited different piece sizes was published before version 4 records. Once the origin had dropped it, `publish --stage` of the same files failed with `different content`. A testing model then found that an active release was refused likewise, after the origin had lost the only copy of its manifest.

**Cause.** Its fingerprint is no longer trusted, so only the manifest's digest identifies it, and `publish` cut every file at the largest piece size.

**Fix.** `publish` hashes the source at that size, with the cuts that the retained releases suggest, and at each smaller power of two. It combines these per file until the digest matches. A model that tested this found two faults. A name that version 3 had staged again with other cuts was matched against its first digest, so the newest record's now counts. Other files of 800 MiB were refused only after 70 s and 600 MiB, so the search now ends after a manifest of over 131,072 pieces.

**Rejected or failed.** On paper: trusting the old fingerprint for such names would again accept other files that carry their own CRC-32C.

**Cost and limits.** One more read of the source for each size tried, so other files under such a name are refused later. One search tries up to 4,096 combinations, and fewer for a large manifest; beyond that, files whose paths differ only in digits share a size. A release that needs more, or a size that is no power of two and is not given as `--piece-size`, needs a new name.

**Tests.** `TestNameFromVersion3AcceptsItsFilesWithOtherCuts`, `TestReconstructionTriesNoSmallerSizeAfterALargeManifest`.
