# Exhausted Btrfs metadata blocked a rollback

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Another program filled the volume with small files. The server could not switch to a release that it held.

**Cause.** Btrfs reserves metadata space for a link or a rename, so the spare symlink did not help.

**Fix.** The store keeps a file with 9 MiB of extended attributes, and deletes it if a switch finds no space. An unlink may use the file system's own reserve. With 6 MiB, the rename still failed.

**Faults of the first fix.** On a volume below 4 GiB it created the reserve only once that was full, which could be too late. And the scrub created it again right after a switch, from the space that the rollback's record needed, so the command ended as `unknown`. The store now creates it when it opens, on any volume, and keeps it only if a rename still succeeds. After a switch or a failure it waits 5 minutes, or until space has been freed.

**Cost and limits.** 9 MiB of metadata, which Btrfs stores twice. On new volumes of 120 MiB to 2 GiB, `df` showed 23 MiB more as used, and as much as before as available. A program that goes on filling the volume can take the freed space first.

**Test.** `TestRollbackNeedsNoFreeMetadataSpaceOnBtrfs`, on a volume of 320 MiB.
