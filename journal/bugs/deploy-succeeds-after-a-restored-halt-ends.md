# `deploy` succeeded as soon as a restored halt ended

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Emptied trackers let a halted plan succeed on a new server, and the earlier servers restored the halt. After `clear-halt` or `retry-hook`, `deploy` exited with 0 although most servers had yet to activate the release.

**Cause.** `hasRestoredHalt` [withheld the success](deploy-succeeded-during-a-restored-halt.md) only while the halt stood.

**Fix.** A success with `LacksHistory` is `in_progress` while an available server has yet to replace an earlier release. That also covers a false success that no halt has preceded, so a stored mark of the restored halt was rejected.

**Cost.** A true success that emptied trackers have restored waits for such a server too, even one that cannot download, until it is cordoned. Meanwhile the release is a rollback target only if it runs on half of the observed servers.

**Tests.** `TestEndOfARestoredHaltIsNoSuccessWhileServersArePending` and `TestPendingServersDiscreditARestoredSuccessOnlyIfTheyAreMostServers`.

**Open.** The fix omits a channel's first release, whose pending servers have no earlier one. They report the same as servers that join after a true success, which must not withdraw that. No fix was built. `TestEndOfARestoredHaltIsNoSuccessWhileServersAwaitTheirFirstRelease` is an expected failure.
