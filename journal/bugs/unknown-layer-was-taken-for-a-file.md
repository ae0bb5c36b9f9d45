# An OCI layer of an unknown format was taken for a file

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A KitOps ModelKit was activated as tar archives under the names of its files and directories.

**Cause.** Any unknown media type counted as raw, also if only an annotation of ModelPack named the layer.

**Fix.** A layer is raw only by the conventions of ModelPack or ORAS, which needs a title. Other model formats are refused, and so is a media type that declares an archive or a compression that the title does not. The path of a raw layer cannot have `..` or end in a slash.

**Cost.** A ModelKit must be unpacked with `kit` first.

**Tests.** `TestLayerWithAnUnknownEncodingIsRefused`.
