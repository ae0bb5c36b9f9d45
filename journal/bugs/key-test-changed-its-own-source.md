# The test of the fleet's keys changed its own source

**Found by.** A model, which repeated the suite with the race detector on a loaded machine. It failed once.

**Symptom.** `TestPublishNeverSendsTheFleetsKeys` expected a refusal for a private key, and got one for a modified `operator/fleet-started`.

**Cause.** The test published the credentials directory as the fleet's first command, which writes that file. Both refusals are right, and whichever file was read first decided.

**Fix.** The test runs another command first. Its assertions and the product are unchanged, so it costs nothing.
