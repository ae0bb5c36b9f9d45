# `activate` promoted a failed canary just after a tracker was cut off

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The nearest tracker had yet to notice its isolation, and its status lacked the failure.

**Cause.** The check accepted reports of any age.

**Fix.** Each reachable canary must answer a probe that follows the command's start.

**Cost and limits.** One more round trip. A canary that neither answers nor becomes unreachable within 8 s refuses the promotion.

**Tests.** `TestPromotionNeedsANewReportOfEachCanary`.
