# A small xz file made `publish` use 807 MiB

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A file of 117 kB declared a dictionary of 768 MiB, and filled it.

**Cause.** The search for secrets reserved at most 128 MiB, and then used any amount.

**Fix.** The search counts what the nested decoders of a file have filled, and refuses it above 192 MiB, unless `--allow-secret` names it.

**Cost.** A large file of `zstd --long=28` or more needs that flag. The count uses the dictionary of the first block or frame of a stream.

**Tests.** `TestLargeDictionaryIsFilledOnlyIfSecretsAreAllowed`.
