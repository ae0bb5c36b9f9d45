# A resumed `events --follow` corrupted its file

**Found by.** A model, as an independent tester.

**How it showed.** Without a tracker at its start, the manual's command failed and appended a result document to the audit file. The next run could not read the last ID, and appended every event again.

**Cause.** Only the loop after the first read waited for trackers, and took stdout from the result document.

**Fix.** Both now hold from the start. A later tester found two more routes, which are fixed too: a usage error printed the document, and `--after` failed if the first tracker to return was behind. The command now waits for that event while the group does not work.

**Cost.** A follower with a wrong tracker address waits instead of failing.

**Left.** An empty `--after` still means none, since the manual's command passes that for an empty file.

**Tests.** `TestEventsFollowWaitsForATrackerAndPrintsOnlyEvents` and `TestEventsFollowWaitsForATrackerThatHasTheLastEvent`.

`TestEventsFollowNeitherLosesNorRepeatsAcrossTheLossOfTheLeader` failed once with an extra `confirm`: it killed the leader before `deploy` had its answer, so the command rightly repeated itself. It now waits for that answer.
