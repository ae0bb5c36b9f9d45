# A recovery deleted every copy of a discarded release at once

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A recovered site published 8 releases, and the majority then staged x. The operator selected the recovered site's history, and within 10 s no node held x.

**Cause.** A discarded release expired after `--retain-releases` commits at higher positions. Every release of the recovered site has a higher epoch, whenever it was committed.

**Fix.** Only contents that a command has selected since the recovery count. The discard marker has that recovery's epoch.

**Cost.** Origins keep discarded releases for longer, while they fit.

**Test.** `TestDiscardedReleaseExpiresOnlyByCommitsAfterTheRecovery`.
