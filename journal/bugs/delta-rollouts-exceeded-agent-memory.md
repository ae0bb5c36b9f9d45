# Deltas and large pieces took an agent beyond 256 MiB

**Found by.** A model, by comparing the manual with the benchmarks. The manual was at first changed to 400 and 600 MiB, which fixed nothing.

**How it showed.** With pieces of 4 MiB and 16 threads, an agent took up to 376 MiB to download a merged LoRA, and 576 MiB to encode it for a late rack.

**Cause.** Each queue of pieces was bounded, but their sum was not what the process kept. Buffer pools hold the peak of every size class and of every thread's codec workspace. Only a garbage collection trims them, and the next one waited until that heap had doubled. Four encoders ran at once, whatever the piece size.

**Fix.** An agent sets a soft memory limit of 184 MiB. It raises that to 1.25 times the least live size of the last four collections, so a release of a million pieces does not make it collect continuously. A server encodes at most 4 MiB of deltas at once, or one larger piece.

| Peak of any agent, MiB | Download | Encoding for a late rack |
|---|---|---|
| Before | 332 to 376 | 576 |
| A limit of 200 MiB | 217 to 233 | 249 |
| A limit of 184 MiB | 204 | 250 |
| With the bound on encoders too | 204 | 204 |
| Pieces of 16 MiB, without and with that bound | 224, 239 | 311, 253 |

Measured with `delta/lora`, 1 GB, on four or five servers of one busy machine, once or twice each. The 40 machines of the benchmarks were not available.

**Cost and limits.** A server encodes large pieces on fewer cores: the late rack took 13.6 s instead of 10.5, under varying load. Above the budget, collections are up to four times as frequent. The agents' CPU time did not visibly change. Origins have no limit, and took up to 3.8 GiB with pieces of 16 MiB.

**At the limits of a release.** The collector does not thrash. Three releases in a row, one run each, with four threads under varying load:

| Release | Seconds (`8f8b83b`) | Peak MiB (`8f8b83b`) | Collector's share of the threads' time |
|---|---|---|---|
| 1,016,000 pieces | 91, 110, 183 (129, 131, 159) | 997 (1,802) | 1% at most |
| 245,000 files | 31, 32, 33 (25, 28, 34) | 633 (1,030) | 3% |

**Tests.** `TestServerBoundsTheBytesThatItEncodesAtOnce` failed before the fix. `TestLimitIsTheBudgetUnlessTheProcessNeedsMore` covers the limit.
