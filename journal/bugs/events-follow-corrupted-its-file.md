# A resumed `events --follow` corrupted its file

**Found by.** A model, as an independent tester.

**How it showed.** Without a tracker at its start, the manual's command failed and appended a result document to the audit file. The next run could not read the last ID, and appended every event again.

**Cause.** Only the loop after the first read waited for trackers, and took stdout from the result document.

**Fix.** Both now hold from the start.

**Left.** An empty `--after` still means none, since the manual's command passes that for an empty file.

**Test.** `TestEventsFollowWaitsForATrackerAndPrintsOnlyEvents`.
