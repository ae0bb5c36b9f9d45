# A release that was published with `--base` refused its own files

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** v0 was published with `--piece-size 1MiB`, and v1 with `--base v0` and 40 replaced files. Once the origin had dropped v1, `publish --stage` of its files failed with `cuts that are no longer known`, unless it had `--piece-size 1MiB` too.

**Cause.** A release that replaces so many files of its base has no fingerprint, so `publish` searches for its cuts. The search went down from the release's largest piece. A safetensors file below 1 MiB had no piece of the size that had selected its tensor boundaries.

**Fix.** After the smaller sizes, the search tries each larger power of two.

**Cost and limits.** Up to 14 more reads before other files are refused. The search still ends after a manifest of over 131,072 pieces, so above about 128 MiB it needs the base's `--piece-size`.

**Test.** `TestReconstructionTriesSizesAboveTheLargestPiece`.
