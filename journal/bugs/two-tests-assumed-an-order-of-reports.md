# Two tests assumed an order of reports

**Found by.** A model, in one run of CI.

| Test | How it showed | Cause, by reading | Fix |
|---|---|---|---|
| `TestPauseHoldsASealedReleaseButNotARollback` | A new upload had no reason yet. | Probably the pass that applied the record deferred the upload behind the previous release, which was complete by the time of the report. The reason then follows with the next pass. It did not repeat in 960 runs. | It waits for that reason. |
| `TestDeadServicesAreNeitherDoneNorARollbackTarget` | The error named `agent-2`, and not `agent-1`. | Both servers are unhealthy, and the wait ends with the first confirmed report. | It accepts either name. |

The product is unchanged.
