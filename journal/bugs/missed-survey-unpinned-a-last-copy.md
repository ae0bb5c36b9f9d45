# A missed survey unpinned the last copy of a release

**Found by.** A model, as an independent tester.

**How it showed.** A server with the only copy of a rollback release stalled for 7.5 s while it waited for the origin's refill. It then evicted that release.

**Cause.** The origin took a server that had not answered its survey for one without the release, and ended its pins.

**Fix.** While a release is missing, the origin changes the pins only of servers that have answered. The next tester lost the copies by stopping the origin after a missed survey, which had emptied `blockingDigests`. A release now stays there while a server that has it pinned is silent.

**Cost and limits.** Such a server keeps a needless pin until the next round.

**Replaced.** These pins and their tests are gone: [servers now ask before they evict](servers-evicted-last-copies.md).
