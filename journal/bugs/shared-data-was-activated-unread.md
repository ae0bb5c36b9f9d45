# A fix or a rollback activated a rotted byte

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** With 520 MiB of unchanged weights, the hook of the new release read an inverted byte, and the command exited with 0.

**Cause.** From 512 MiB on, a server by default skipped the reread of what the active release shared.

**Fix.** The default `--sharing-threshold` is 0.

**Cost.** One read of the release on each server for each fix and rollback. For 1.2 GB on a busy machine, a rollback took 2.4 to 2.7 s instead of 0.16 to 0.18 s, which includes the new reread before its commit (measured; [method](../../docs/benchmarks.md#small-changes)).

**Tests.** `TestAgentSharesNoDataByDefault`
