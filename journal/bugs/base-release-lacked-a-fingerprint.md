# A release from `--base` refused its own files

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** v1 replaced 260 files of its base. Once no node held it, `publish --stage` of its files failed with "different content".

**Cause.** To save a read at the origin, a release that dropped much of its base had no fingerprint. The search for its cuts then ended at the first large manifest, before the larger piece sizes.

**Fix.** The origin always supplies the fingerprint, from the dropped or the kept files, whichever are less, over 8 connections. For an existing release, the search skips only the smaller sizes.

**Cost.** Before the commit, the origin reads up to half of the base, or once all kept files of a base without a fingerprint.

**Tests.** `TestReleaseThatDeletesMuchOfItsBaseHasAFingerprint`, `TestReconstructionTriesNoSmallerSizeAfterALargeManifest`.
