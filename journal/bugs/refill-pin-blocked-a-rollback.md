# The pin of a delayed refill blocked a rollback

**Found by.** A model, as an independent tester.

**How it showed.** An origin lost its disk during a pause or a slow upload. Two servers then reported `disk is full` for a rollback or a fix until the pause or the upload ended.

**Cause.** The origin renewed its pins while it forbade the refill that would end them, and selected the servers by name alone.

**Fix.** A node's holdings say whether a committed release waits for space. The origin polls the pinned servers each second, pins a holder that does not wait, and then releases the others. If every holder waits, it refills the release despite a pause or a publication.

**Cost and limits.** If every holder lacks space, up to two servers wait for one transfer of the release, because the alternative deletes its last copy. That transfer runs during a pause. A server whose copy an origin's eviction has relied on stays pinned for up to 3 minutes.

**Tests.** `TestServerKeepsTheLastCopyUntilTheOriginHasRefilledIt`, which had required the wait. The pins have since been [replaced](servers-evicted-last-copies.md).
