# A dry run after a release with variants listed no paths

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** It warned that the origin lacked the manifest, and overstated the upload. The publication reported no reused bytes.

**Cause.** A release without variants requested the digest of the whole earlier release, which names no manifest.

**Fix.** The manifest of each variant is requested, for the cuts and the sizes too. The changed paths are the union over the variants.

**Cost.** None.

**Tests.** `TestDryRunWithoutVariantsIsComparedWithEachActiveVariant`.
