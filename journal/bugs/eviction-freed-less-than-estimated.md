# An origin evicted a release whose deletion freed too little

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** On Btrfs, v1 and v2 shared every second tensor. The origin deleted v1, gained almost nothing, and refused v3. Small files did the same on ext4.

**Cause.** The planner counted each piece's size. Btrfs frees an extent only with its last byte, and every file system frees only whole blocks.

**Fix.** Before it deletes a rollback release, the planner uses a lower bound: a piece's whole blocks on ext4, XFS and tmpfs, and otherwise whole packs, less what snapshots and hard links share. It plans again after each deletion. A Btrfs origin that is short of space also rewrites packs that have holes, so that expired releases do make room.

At first, that refused an upload with `--allow-eviction` although an eviction and a rewrite would have made room. The planner now also counts a piece's whole blocks on Btrfs if no snapshot shares its pack, and what its deletion leaves of that pack fits in the free part of the reserve. The rewrite then cannot lack space, since each pack frees more than it takes.
It counts none once the file system has refused a write for which it showed space.

**Other options.** One extent for each piece would not help existing packs. Separating the pieces before the eviction needs room for all that the other releases keep, which a full origin lacks. The first attempt applied the lower bound to delta bases too, which left an origin with `--retain-releases 1` unable to evict its base.

**Cost and limits.** The rewrite delays that upload, and uses up to one pack of the reserve. If the reserve is smaller than a pack of 64 MiB, as on a volume below 7 GB or after another program has used it, an upload can still be refused; a lower `--retain-releases` then makes room. `TestConsentOnBtrfsEvictsAReleaseIfTheRestOfItsPackExceedsTheReserve` is an expected failure.
A read error in a pack, or another program that takes the reserve during the rewrite, can fail the upload after the eviction. Compression by the file system is not accounted for.

**Tests.** `TestOriginEvictsOnlyIfTheFileSystemFreesTheSpace`, `TestReleaseWhoseDeletionFreesNothingIsNotEvicted`, `TestOriginOnBtrfsRecoversTheSpaceOfAReleaseThatItNoLongerRetains`, `TestConsentOnBtrfsEvictsAReleaseWhoseSpaceOnlyARewriteFrees`, `TestBtrfsOriginEvictsOnlyIfTheRestOfThePackFitsInTheReserve`.
The Btrfs case of the first expected the refusal of an upload that now fits, so it uses files of one block, as its ext4 case does. The last has its former layout, in one pack.
