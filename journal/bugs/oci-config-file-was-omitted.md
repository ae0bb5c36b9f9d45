# A file in the config blob of an artifact was omitted

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** `oras pull` wrote `config.json`, and the release lacked it.

**Cause.** The `config` of the manifest was not decoded.

**Fix.** A config blob with a title is read as a layer.

**Cost.** None.

**Tests.** `TestConfigBlobWithATitleIsAFile`.
