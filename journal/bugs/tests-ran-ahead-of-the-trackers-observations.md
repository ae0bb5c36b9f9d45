# Two tests ran ahead of the tracker's observations

**Found by.** A model, which read the end-to-end tests, and ran them on builds with injected delays.

**How it showed.** Each test below failed in every run with its delay. Neither is known to have failed without one.

**Cause and fix.** `--wait` ends with the servers' confirmed reports. It awaits neither the tracker's observer nor a new measurement of free space.

| Test | Injected delay | Failure | It now waits for |
|---|---|---|---|
| `TestFailuresOfNewServersHaltNoSucceededRollout` | 1.5 s in each pass of the observer | A new server registered before the success was recorded, so its failure counted towards a halt. | The tracker's log line of the success |
| `TestReportedSizeAllowsForAnEvictedCheckpoint` | 6 s in each measurement of free space | The estimate used the free space from before the checkpoint. | The lower `free_bytes` in `status` |

**Cost and limits.** The product and the assertions are unchanged. A server that joins before the observer's next pass takes part in the rollout, which errs towards a halt. The reported size is an estimate from the last reports.
