# A fix or a rollback activated a rotted byte

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** With 520 MiB of unchanged weights, the hook of the new release read an inverted byte, and the command exited with 0.

**Cause.** From 512 MiB on, a server by default skipped the reread of what the active release shared.

**Fix.** The default `--sharing-threshold` is 0.

**Cost.** One read of the release on each server for each fix and rollback. Seconds for 4 GB on an idle machine, as medians of three alternating runs (measured; [method](../../docs/benchmarks.md#small-changes)):

| Command | Fifth version | Now |
|---|---|---|
| `activate` | 1.70 | 1.62 |
| A fix | 3.05 | 4.4 |
| `rollback`, now with a holder's reread before its commit | 0.12 | 3.35 |
| A fix with `--skip-rehash`, which now copies | 0.38 | 5.4 |
| `rollback --skip-rehash` | 0.37 | 0.11 |

**Tests.** `TestAgentSharesNoDataByDefault`
