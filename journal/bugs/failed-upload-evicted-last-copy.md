# A failed upload had evicted the last copy of a rollback release

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `publish` to a nearly full origin was interrupted. `rollback` to the oldest release was then refused.

**Cause.** An origin must store an upload before the commit, so an upload could evict any rollback release.

**Fix.** The planner has `IsLastCopy`, which only a committed release overrides. When an upload needs an eviction, the origin asks the servers directly what they will still keep after their pending switches, and evicts only that. It refills the release if the upload fails, and until then holds a lease on the servers' copies, which the next activation would otherwise displace. If that frees too little, it refuses, and names the releases and the remedies. `--allow-eviction` accepts the loss.

**Other options.** These were rejected by reasoning. Never evicting would block every urgent fix on a full origin. A list of holders from the publisher would be as old as the upload. Counting other origins would let two uploads evict both copies. The trackers' status is not open to nodes. The first lease ended as soon as one refill did not fit, which lost the release in a test under load: deleted cache had not been trimmed yet. The origin now trims first, and waits for a minute. A tester then lost the release in three more ways: by an answer that was 2 s old, by damaged copies on the servers, and by a lease that was not requested again. So one server now rereads its copy and grants a lease before the deletion, for which the upload waits, and leases are always renewed (`TestUploadEvictsNoReleaseThatIsDamagedOnTheServers`).

**Cost and limits.** A full origin now gives up its previous release before older ones, and refuses an upload while a rollout is unfinished or a release is staged. The request to the servers can take 6 s. The release is still lost if every server loses its copy, or evicts it for a committed release, before the refill.

**Tests.** `TestUploadEvictsNoLastCopy`, `TestUploadThatNeedsTheSpaceOfALastCopyIsRefused`, `TestUploadEvictsWhatServersKeepAndTheOriginRefillsIt`, and a new rule in `TestRandomLifeCycle`.

**Successors of deleted tests.** `TestUploadEvictsNothingThatAServerKeepsWithoutConsent`, `TestOriginRefillsWhatAFailedUploadHasEvicted`
