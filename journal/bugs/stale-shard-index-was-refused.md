# A complete model was refused beside a stale shard index

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A hub repository with two complete shards and the index of five others failed, and the advice disabled every check.

**Cause.** An index without shards was excused only beside weights of another format.

**Fix.** Such an index is accepted from a source with declared digests, if that has shards of the same name. Their own numbers must still be complete. For any other source, the error advises `--exclude` of the index.

**Why a directory or a bucket stays refused.** Two histories leave the same names and bytes. In one, a conversion has kept the old index. In the other, a copy of a new model has delivered its index, but none of its shards yet, and the old shards are still there.
Accepting the first activates the second, which is the old model with an index of missing files. Times do not separate them: `cp -r` or a sync of either writes the index and the shards in its own order.
The refusal is the safe choice, and its message names `--exclude`.

**Cost.** A loader that follows the index fails on the release, as it does on the repository.

**Tests.** `TestStaleShardIndexIsAcceptedOnlyInAnImmutableRevision`.

**Expected failure.** `TestCompleteModelInADirectoryIsAcceptedBesideAStaleShardIndex`.
