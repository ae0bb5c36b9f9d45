# The last report of a node that died was lost

**Found by.** A model, from one failure in a whole test run.

**How it showed.** A hook killed its agent at once. `--wait` rightly refused to excuse the server, but did not say that its hook was running, although an agent sends that report before it starts the hook.

**Cause.** **Inferred from the code, not observed.** A failed write to the dead node made the tracker close the connection, even if its reader had not consumed the reports that had arrived.

**Fix.** After a write fails with a reset, the session ends only once the reader has. A report that is only written can still die with its host, so an agent now asks each tracker to fetch a report, and awaits the answer, before any hook.
Without that report, the announced attempt alone gives the same verdict and text. A snapshot lists failures after nodes, since a server could become unreachable in between, and be excused.

**Cost and limits.** One more round trip to the trackers before a hook. 600 repetitions under load lost no report, with or without the first change, so another cause is possible.

**Tests.** `TestMaxUnavailableNeverExcusesServerThatDiedInItsHook`, which is unchanged, failed once. `TestTrackerKnowsOfAHookBeforeItStarts` and `TestWaitNamesTheHookOfAServerWhoseLastReportWasLost` are deterministic, and fail without the later changes.

**Successors of deleted tests.** `TestWaitNamesTheHookOfAServerWhoseLastReportWasLost`, `TestGrantedServerWithoutAReportIsNotUnavailable`
