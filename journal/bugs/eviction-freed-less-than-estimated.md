# An origin evicted a release whose deletion freed too little

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** On Btrfs, v1 and v2 shared every second tensor. The origin deleted v1, gained almost nothing, and refused v3. Small files did the same on ext4.

**Cause.** The planner counted each piece's size. Btrfs frees an extent only with its last byte, and every file system frees only whole blocks.

**Fix.** Before it deletes a rollback release, the planner uses a lower bound: a piece's whole blocks on ext4, XFS and tmpfs, and otherwise whole packs, less what snapshots and hard links share. It plans again after each deletion. A Btrfs origin that is short of space also rewrites packs that have holes, so that expired releases do make room.

**Other options.** One extent for each piece would not help existing packs. Relying on the rewrite would again delete on an estimate. The first attempt applied the lower bound to delta bases too, which left an origin with `--retain-releases 1` unable to evict its base.

**Cost and limits.** On Btrfs an upload can be refused although an eviction and a rewrite would have made room; a lower `--retain-releases` then does. The rewrite delays that upload, and uses up to one pack of the reserve. Compression by the file system is not accounted for.

**Open.** That refusal reproduces with `--allow-eviction`: `TestConsentOnBtrfsEvictsAReleaseWhoseSpaceOnlyARewriteFrees` is an expected failure. Counting on the rewrite would delete a last copy for an upload that may still not fit. Moving the release's pieces to packs of their own before the plan would be safe, and was not built.

**Tests.** `TestOriginEvictsOnlyIfTheFileSystemFreesTheSpace`, `TestReleaseWhoseDeletionFreesNothingIsNotEvicted`, `TestOriginOnBtrfsRecoversTheSpaceOfAReleaseThatItNoLongerRetains`.
