# A release that stopped two of three racks stayed `succeeded`

**Found by.** A model, as a lead; reproduced with real processes, of which one rack froze and one died.

**Cause.** The trackers counted crashed servers, and the outcome those that had timed out. Neither group alone was a majority. One listed failure also disabled the second count.

**Fix.** If any has timed out, both groups count together, and the outcome is `unknown` until they report.

**Cost.** A clean exit within a minute of the hook counts too, while another such server has timed out. The silence of half of the servers or fewer still changes no outcome.

**Tests.** `TestFrozenAndCrashedServersTogetherLeaveNoSuccess`.
