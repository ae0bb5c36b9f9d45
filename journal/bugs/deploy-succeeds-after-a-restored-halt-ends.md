# `deploy` succeeds as soon as a restored halt ends (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** Emptied trackers let a halted plan succeed on a new server, and the earlier servers restore the halt. After `clear-halt` or `retry-hook`, `deploy` exits with 0 although most servers have yet to activate the release.

**Cause.** `hasRestoredHalt` [withholds the success](deploy-succeeded-during-a-restored-halt.md) only while the halt stands.

**Fix.** None was attempted. A true success that a copy has restored also has `LacksHistory`, so waiting for pending servers would withdraw that one too. The controller would have to store that it has restored a halt.

**Test.** The expected failure `TestEndOfARestoredHaltIsNoSuccessWhileServersArePending`.
