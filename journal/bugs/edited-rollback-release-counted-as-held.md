# An edited rollback release counted as held

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A file of the previous release was edited on every server, and no origin retained it. `rollback` was committed, and the servers then waited for a piece that no node had.

**Cause.** The check of a closed release compared only the sizes of its files.

**Fix.** It compares each file with its seal, and hashes one without an intact seal, once for each change. A damaged piece counts as missing, also when servers have a release only between them. The same code now replaces a lost index.

**Faults of the first fix.** A model found two, as a tester. The time of the hashing lengthened the delay before the next check to 5 minutes. And an unreadable file of another user still counted as held.

**Other options.** Taking every broken seal for damage would refuse a rollback after `chown -R`. Rereading a copy before each commit would find bit rot too, but would double the time of every rollback.

**Cost and limits.** The result is only in memory, so a rollback release whose seals are lost is read once after each start of the agent. An edit counts after up to 5 s and the time to hash the file. Bit rot changes no seal, so only the [reread after the commit](rollback-to-rotted-sole-copy.md) finds it.

**Tests.** `TestClosedReleaseWithAnEditedFileIsNotHeld`, `TestHashingDoesNotDelayTheNextCheckOfClosedReleases`, `TestClosedReleaseWithAnUnreadableFileOfAnotherUserIsNotHeld`.
