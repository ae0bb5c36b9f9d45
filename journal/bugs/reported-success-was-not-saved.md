# `deploy` reported a success that nothing had stored

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The disk of the only tracker hung just before the end of the last bake, and `deploy` exited with 0. The tracker was killed, the plan baked again, and a failed health check rolled it back.

**Cause.** Snapshots had the state in memory, while the assignments wait for the write of `controller.pb`.

**Fix.** A snapshot keeps the last saved or shown state while the current one has a new success. So a success appears with its assignments: after the write, or after 2 s of a hung disk, from when the servers store it.

**Cost and limits.** A wait ends one write later. With a hung disk, the servers store the success at about the time at which the command sees it.

**Test.** `TestSnapshotShowsASuccessOnlyAfterItsSave`.
