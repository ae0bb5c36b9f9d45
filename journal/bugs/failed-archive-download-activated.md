# The failed download of an archive was activated

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `publish` accepted a `model.tar.gz` that was empty, all zeros or an error page; a gzip or bzip2 file with a hole or a flipped bit; a valid gzip of a truncated tar archive; a git-annex link that was checked out as a file; `Too Many Requests` as a model; and a TensorFlow checkpoint without one of its shards.

**Cause.** Only the extensions of model formats were checked, truncation was judged by the outer stream alone, and the other patterns were too narrow.

**Fix.** Archives and SentencePiece models get the checks of model files, a decoder's error counts as a truncation, a compressed tar archive must not end within a member, and the patterns cover the rest. A model that tested this found that the first volume of a split archive was refused, and that a truncated LZMA file and a damaged ZIP member passed. [Volumes are now checked together](split-archive-skipped-checks.md), and the others are refused. Refusing every short text under a model's name was rejected, since unknown content may be a stub or encrypted.

**Cost and limits.** An empty file with an archive's extension needs `--allow-incomplete`. Stored ZIP members and ZIP files of up to 64 KiB are not checked.

**Tests.** `TestFailedDownloadsOfArchivesAreRefused`, `TestDamagedStreamEndsEarly` and `TestCompressedTarMustBeComplete` failed before the fix.
