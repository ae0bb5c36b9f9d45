# A complete model was refused beside a stale shard index

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A hub repository with two complete shards and the index of five others failed, and the advice disabled every check.

**Cause.** An index without shards was excused only beside weights of another format.

**Fix.** Such an index is accepted from a source with declared digests, if that has shards of the same name. Their own numbers must still be complete. For any other source, the error advises `--exclude` of the index.

**Rejected.** Accepting it in a directory or a bucket. One that has received a new index, but none of its shards yet, has the same files.

**Cost.** A loader that follows the index fails on the release, as it does on the repository.

**Tests.** `TestStaleShardIndexIsAcceptedOnlyInAnImmutableRevision`.

**Expected failure.** `TestCompleteModelInADirectoryIsAcceptedBesideAStaleShardIndex`.
