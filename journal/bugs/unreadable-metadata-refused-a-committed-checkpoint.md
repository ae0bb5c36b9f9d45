# Unreadable metadata refused a committed checkpoint

**Found by.** A model, as an independent tester.

**How it showed.** A policy permitted listing the bucket, but reading only `run/100/params/`. `publish s3://models/run/100/params` failed with status 403 for `../_CHECKPOINT_METADATA`.

**Cause.** The new check of the metadata above a prefix ignored a refused listing, but not a refused read.

**Fix.** A refused read of metadata that is no part of the release is ignored too. Such a checkpoint is then not known to be committed.

**Test.** `TestUnreadableCheckpointMetadataAboveAPrefixIsNoError`.
