# A `--base` fix got the wrong path

A model found both cases as an independent tester.

**Symptom.** `publish hf://o/m@main/1_Pooling/config.json --base v1` replaced the top-level `config.json`. A fix in a variant's directory, published without `--variant`, became a new common file. Both exited with 0, and servers kept the old file.

**Cause.** A single file is published under its base name, and a file outside every `--variant` is common. Nothing compared those paths with the base.

**Fix.** `publish` refuses both before the upload, and prints the paths that every `--base` adds and replaces. Each variant costs one more request for a manifest.

**Left.** If the base has no file at the longer path, nothing tells the mistake from a file that is meant for the top level. It is only printed.
