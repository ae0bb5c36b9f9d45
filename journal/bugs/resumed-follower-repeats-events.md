# A resumed follower repeated and omitted events after the trackers lost their disks

**Found by.** A model, as an independent tester. Another model found the omission while it fixed the repetition, and reproduced it with real processes.

**How it showed.** `events --follow --json --after ID >>audit.jsonl` appended events that the file already had. If the file ended with a rollout's event, it omitted the commands since then, and the `gap`.

**Cause.** An emptied tracker records the restored commands first, and derives the events of the active rollouts again after them. `--after` cuts at an index.

**Fix.** A follower that appends to a file reads that file's IDs. It prints none of them again, and adds the retained events that the file lacks after the first that it has.

**Cost.** A resumed follower reads up to 256 MiB of its file, and warns if it may not. An added event can be older than the line before it.

**Second fix.** A pipe has no file to read, and `--after` cannot tell whether `rollout_succeeded` preceded or followed `limit` in the lost log. So a recovery no longer derives the events of finished rollouts again: the `gap` stands for them. An unfinished one continues under IDs that name the recovery. An ID thus has one index, and a lost one is an error instead of a wrong cut. That deleted the search for events that the file lacks.

**Tests.** `TestEventsListRolloutsAndTheGapAfterTheLossOfEveryLog`, `TestEventOfARolloutThatPrecedesARecoveryHasANewID`, `TestFollowerResumesOnAnEmptiedTracker`.
