# The reload of one channel let a bad release of another pass its step

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A canary failed 35 checks in a row during the hook of another channel. One passing check then ended its bake of 30 s, and every server loaded the release.

**Cause.** A fix of [another bug](reload-of-another-channel-failed-a-plan.md) kept such a server `failing`, which counts as healthy in a bake, a soak and the observation period.

**Fix.** That fix is undone: every failed check counts.

**Rejected.** Omitting `failing` time from the bake stopped a release that fails again after the reload. One whose separate service was down only during that hook still reached every server.

**Cost.** The reload of a shared service can roll back a good plan of another channel, as in earlier versions.

**Test.** `TestFailedChecksCountDuringTheReloadOfAnotherChannel`.
