# `pull` gave wrong answers

**Found by.** A model, as an independent tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A release that `rollback` accepted was unknown. | It searched only records. | Both commands share the search among the nodes. | `TestRollbackFindsAReleaseThatOnlyAServerRemembers` |
| It ignored a pause after a rollback. | It used the servers' exemption. | It reads only the pause. | `TestPullOfARolledBackChannelObeysThePause` |
| It failed on a complete read-only copy. | It always removed its work directory. | A refused removal is no error once the files are verified. | `TestPullAcceptsAReadOnlyCopy` |
| It moved a file that was added to its work directory into the output. | Only an activation removed unlisted entries. | It removes them too. | `TestPullDiscardsWhatAnInterruptedOneHasLeft` |
| After an interrupted pull, another release did not fit. | A store without a policy pins everything. | Only the requested release is pinned. | The same |

**Left.** Files with the right bytes but other modes are still refused, since modes belong to a release.
