# Incomplete sources were activated under ordinary names

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** Servers activated a lone `-005-of-163` shard, a GGUF shard saved as `model.gguf`, an Orbax checkpoint without its commit, and `model.engine.3fa9c07e`.

**Cause.** Only names were checked, and a name that could also be valid was accepted.

**Fix.** Any such counter numbers shards, unless it follows `step`, `epoch` or `iter`. `split.count` of GGUF and `commit_timestamp_nsecs` of Orbax are read. A model with a temporary suffix other than a date needs a format that proves it complete.

**Cost.** A lone `model-500-of-2000.safetensors`, or an engine that ends in a commit ID, needs `--allow-incomplete`.

**Tests.** `TestUnfinishedSourceUnderItsFinalNameIsRefused`, `TestUnpaddedTotalCountsShards`.
