# An origin with a failed disk renewed its pins without limit

**Found by.** A model, as an independent tester of [an earlier fix](refill-pin-blocked-a-rollback.md).

**How it showed.** An emptied origin's disk became read-only before its refill of v2. The two servers that held v2 reported `disk is full` for the whole 4 minutes of a `rollback v1`.

**Cause.** Only a lack of space ended the pins of a refill that could not happen.

**Fix.** Once the disk has been hung or has rejected writes for 30 s, the next renewal ends the pins. The plain leases stay, and the pins return with the disk.

**Cost and limits.** The rollback waits for up to a minute, and the servers then evict the last copies. A refill that stalls on a working disk keeps its pins, since a low cap looks the same.

**Replaced.** These pins and their tests are gone: [servers now ask before they evict](servers-evicted-last-copies.md).
