# `pull` gave wrong answers

**Found by.** A model, as an independent tester.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A release that `rollback` accepted was unknown. | It searched only records. | Both commands share the search among the nodes. | `TestRollbackFindsAReleaseThatOnlyAServerRemembers` |
| It ignored a pause after a rollback. | It used the servers' exemption. | It reads only the pause. | `TestPullOfARolledBackChannelObeysThePause` |
| It failed on a complete read-only copy. | It always removed its work directory. | A refused removal is no error once the files are verified. | `TestPullAcceptsAReadOnlyCopy` |
| It moved a file that was added to its work directory into the output. | Only an activation removed unlisted entries. | It removes them too. | `TestPullDiscardsWhatAnInterruptedOneHasLeft` |
| After an interrupted pull, another release did not fit. | A store without a policy pins everything. | Only the requested release is pinned. | The same |
| With `link/../model`, it exited with 0, but wrote into another directory. | The kernel resolved the path for the lock, and `filepath.Join` for the files. | It resolves the path once, as the kernel does. | `TestPullFollowsTheKernelThroughALinkAndItsParent` |
| It outlived `--timeout` on a hung FUSE mount. | It waited for its store to close, and a process cannot exit during such a request. | It waits 5 s, and runs in the worker process of `publish`. | `TestTimeoutHoldsForAPullIntoAHungMount` |
| On a mount that ignores `chmod`, it failed after the download with a disk error. | The mode marks a verified file. | It refuses such a mount at the start. | `TestPullRefusesAMountThatIgnoresModes` |

**Cost.** `pull` no longer writes to a mount without file modes, and can outlive its timeout by 5 s on a hung one.

**Left.** A node's `--data-dir` still drops a `..` lexically, since a change would move its stored data. Files with the right bytes but other modes are still refused, since modes belong to a release.
