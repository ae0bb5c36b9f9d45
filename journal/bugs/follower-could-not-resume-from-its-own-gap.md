# A follower could not resume from its own gap

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** An audit file ended with a `gap`, and the trackers lost their disks again after another command. Every start of `events --follow --json --after` then exited with 1.

**Cause.** The ID of that gap depends on the last command before the loss, and the follower required exactly the event of `--after`.

**Fix.** If its output file has that event and the working trackers lack it, the follower resumes from the last event of the file that they retain.

**Cost.** None.

**Test.** `TestFollowerResumesFromAnotherEventOfItsFileIfTheLastIsLost`.
