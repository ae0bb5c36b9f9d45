# A split archive skipped the source checks

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `tar cz | split` published the authority's key if it lay beyond the first volume. An archive without a later volume was activated, and so was a truncated `lm-aa.gz` beside `lm-ab.gz`. A complete split tar, ZIP or safetensors file was refused as truncated.

**Cause.** A truncated compressed file was excused if the name of a second volume existed. Later volumes have no header, so nothing decoded them. Uncompressed formats had no such excuse.

**Fix.** A file that ends early is checked again as the concatenation of the files that continue its counter, also with `--allow-incomplete`. The segments of `zip -s` had the same hole, and now need `--allow-secret` (`TestFirstSegmentOfASpannedZIPIsUnsearchable`).

**Cost and limits.** The first volume is decompressed twice, and split archives are checked one after another. Every volume must be in the source, not in `--base`.

**Tests.** `TestSplitArchiveIsCheckedAsOneFile` and `TestSplitModelNeedsEveryVolume` failed before the fix. `TestVolumeCounterCarriesAndWidens` covers long sequences.
