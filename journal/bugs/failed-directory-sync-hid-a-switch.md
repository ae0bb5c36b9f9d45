# A failed directory sync hid a switch

**Found by.** A model, as an independent tester.

**How it showed.** With `EIO` from the sync after the rename, `current` named v2, `status` said v1, and no hook ran.

**Cause.** Every error of `Store.Activate` was taken to mean that the symlink was unchanged.

**Fix.** The store reads the symlink after a failed rename, and reports a failed sync as `ErrSymlinkNotSynced`. The agent counts that as a switch, and the scrub repeats the sync.

**Cost.** A power loss before that sync can bring back the old symlink. The next process restores it from the history, and no release is deleted before the sync.

**Tests.** `TestActivationReportsWhetherAFaultFollowedTheRename`.
