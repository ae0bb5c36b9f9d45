# `deploy` succeeded during a restored halt

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Emptied trackers let a halted release succeed on a new server, and the earlier servers then restored the halt. A repeated `deploy` exited with 0, `releases` offered no rollback target, and the next command signed a success.

**Cause.** The outcome ignored every halt once the controller had recorded a success.

**Fix.** `HasSucceeded`, which the commands and the status read, is false during a restored halt. The first fix also took a rack that a silent retry had suspended for one, so a plan with tolerated failures lost its success, as another tester found. Under a plan, a halt without a mark now counts only once it is final.

**Cost.** The halt of a publication without a canary has no mark. It counts as restored if the trackers lack the rollout's history, and the release has run on less than 75% of the observed servers, or on no more than are unreachable. So after the loss of the trackers' disks, a halt that has followed a success can also make the outcome `activation_failed`, and a restored halt of a small rack does not.

**Tests.** `TestRestoredHaltOutranksTheSuccessOfEmptiedTrackers` and `TestRetryOfAToleratedFailureWithdrawsNoRestoredSuccess`.
