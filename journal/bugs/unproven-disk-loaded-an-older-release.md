# A new or restored disk took the service back

**Found by.** A model, as an independent tester.

**How it showed.** Without any command, a server with a new disk loaded the release of an old rollback during a pause, or the fallback during the plan of its own canary release.
After the trackers had lost their disks too, a restored one followed a rollback that it had passed, loaded the release before its canary one, or reverted to one that had failed there. `retry-hook` did nothing for a restored server that did wait.

**Cause.** A pause exempted every rollback, even for a server from which it withdrew nothing. The controller blocked a passed release only for a server that reported one, had no entry for a canary without hooks, and treated a lost entry like one that never existed.

**Fix.** Each assignment has the last release that the controller saw succeed on the server, and the last whose entries may be lost. A new or restored disk stores the higher one that concerns it, and loads nothing below that until a `retry-hook` names the server. Its status says so. An emptied canary skips the steps of the plan of its own release.

**Rejected.** By reasoning: treating every restart of the trackers as a loss, which would leave an autoscaler's servers without a fallback. By test: ignoring a success with a later failure, since the lost disk itself counts as one.

**Cost.** Two positions in each assignment. Such a server has no model, or keeps a withdrawn one, until the block ends or an operator acts. After the loss of the trackers' disks, that includes a new server with hooks during a halt or before its step.

**Tests.** The tests of `activationstate/unproven_test.go`, `TestEmptiedCanaryReturnsToTheReleaseOfItsPlan`, `TestEmptiedCanaryWithoutHooksKeepsItsReleaseDuringItsPlan`.
