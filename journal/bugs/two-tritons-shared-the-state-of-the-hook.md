# Two Tritons shared the state of `reload-triton`

**Found by.** A model, as an independent tester, with a real agent and a mock of Triton.

**How it showed.** A hook called the script for two Tritons. After a failed release, the rollback exited with 0, and had restored a model on the first instead of the second.

**Cause.** The names of the script's two state files had the channel, but not the server.

**Fix.** They end with the address from `SERVER_URL`. The first call after an upgrade renames the files of an earlier version.

**Cost.** If `SERVER_URL` changes between a failed run and the next, that one restores only the models that Triton's index shows.

**Tests.** `TestTritonHookRestoresAModelOnlyOnTheTritonThatHadIt`, `TestTritonHookAdoptsTheListOfAnEarlierVersionOnce`.
