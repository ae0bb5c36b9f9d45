# A new tracker or a recovery forgets canaries that crashed after their hooks

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Both canaries crashed 2 s after their hooks, and `activate` refused. It then promoted the release after `trackers add` and `trackers remove`, while they were down. It also did after `trackers recover`, if both sides had staged that release.

**Cause.** The evidence is a successful attempt together with the server's last report or its probation marker. Trackers copy no reports, and a recovery moves only failed attempts to the release's new position.

**Fix.** Open, and not attempted for lack of time. The attempt itself would have to record the probation. Roll back before such a change.

**Test.** `TestCrashesOfCanariesOutlastAChangeOfTheTrackers`, an expected failure.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. Each cluster inherits the state, and the agent keeps its fault while that stands (`TestCrashOfACanaryOutlastsTheTrackersAndAMove`).

**Successors of deleted tests.** `TestCrashOfACanaryOutlastsTheTrackersAndAMove`
