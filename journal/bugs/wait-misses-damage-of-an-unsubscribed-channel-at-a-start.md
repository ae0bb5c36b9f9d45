# `wait` misses damage of an unsubscribed channel that is found at a start

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Two channels shared a release, which lost a file while the agent was stopped. The agent started without the second channel. `wait` blocked for the first, and exited with 0 for the second.

**Cause.** [The mark of an unsubscribed channel](wait-ignored-the-repair-of-an-unsubscribed-channel.md) needs `GetDamagedPieceCount`, which omits what is missing when the release is opened.

**Fix.** An extent that the scan of the stored files has not found sets the mark too. One that only awaits its sync does not, since nothing removes a mark once the release is closed.

**Cost.** None.

**Test.** `TestWaitBlocksOnAnUnsubscribedChannelWhoseFileIsMissingAtTheStart`.
