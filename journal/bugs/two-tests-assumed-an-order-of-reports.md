# Two tests assumed an order of reports

**Found by.** A model, in one run of CI.

| Test | How it showed | Cause, by reading | Fix |
|---|---|---|---|
| `TestPauseHoldsASealedReleaseButNotARollback` | A new upload had no reason yet. | The test read the report as soon as the record was applied, but the replica starts in the background. | It waits for that reason. |
| `TestDeadServicesAreNeitherDoneNorARollbackTarget` | The error named `agent-2`, and not `agent-1`. | Both servers are unhealthy, and the wait ends with the first confirmed report. | It accepts either name. |

The product is unchanged.
