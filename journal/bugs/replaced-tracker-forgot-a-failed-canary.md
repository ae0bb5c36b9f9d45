# A replaced tracker forgot a failed canary

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A canary without rack peers failed its hook and went down. After `trackers add` and `trackers remove`, `activate` exited with 0, and the release reached other servers.

**Cause.** Trackers learned of failures only from running servers, so the only copy was on the removed tracker.

**Fix.** A tracker copies the activation attempts of every member once after its start, and once after each change of the members. It retries a member that does not answer.

**Cost and limits.** One new call between trackers, and none during a rollout. `trackers remove` does not wait for the copy, which starts when the new member receives its first record, two commits before the removal ends. With `add`, `remove` and SIGKILL of the old tracker in immediate succession on loopback, the failure survived 6 of 6 runs; a slow link between the trackers was not tried. The failure is still lost if every tracker loses its disk while the server's whole rack is down, until one of its servers returns.

**Test.** `TestFailureOfAnAbsentCanaryOutlastsTheReplacementOfTheTracker`.
