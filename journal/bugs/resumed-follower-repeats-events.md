# A resumed follower repeated and omitted events after the trackers lost their disks

**Found by.** A model, as an independent tester. Another model found the omission while it fixed the repetition, and reproduced it with real processes.

**How it showed.** `events --follow --json --after ID >>audit.jsonl` appended events that the file already had. If the file ended with a rollout's event, it omitted the commands since then, and the `gap`.

**Cause.** An emptied tracker records the restored commands first, and derives the events of the active rollouts again after them. `--after` cuts at an index.

**Fix.** A follower that appends to a file reads that file's IDs. It prints none of them again, and adds the retained events that the file lacks after the first that it has.

**Cost.** A resumed follower reads up to 256 MiB of its file, and warns if it may not. An added event can be older than the line before it.

**Open.** With a pipe, a rotated file, or without `--follow --json`, the command cannot tell these two histories apart:

1. `publish`, `rollout_succeeded`, `limit`. The follower stops, and every tracker loses its disk.
2. `publish`, `limit`. The follower stops, the rollout succeeds, and every tracker loses its disk.

Both leave the same records, the same releases on the servers, and the same argument of `--after`. The first must omit `rollout_succeeded`, and the second must print it. Only the lost logs had the order.
Likewise, `--after` with the ID of `rollout_succeeded` does not show whether `limit` was printed. To print it in any case would repeat it at each poll of a reader that is up to date.
`TestFollowerThatResumesIntoAPipeSkipsARolloutEventThatIsDerivedAgain` and `TestFollowerThatResumesIntoAPipeOmitsNoRestoredCommand` are expected failures. They show the cut, not the loss of the disks.

**Tests.** `TestResumedFollowerSkipsARolloutEventThatIsDerivedAgain`, now with real processes and the manual's command; `TestResumedFollowerAddsOnlyTheEventsAfterTheStartOfItsFile`.
