# A long reread raised `RackswarmRolloutStalled`

**Found by.** A model, as an independent tester.

**How it showed.** The alert fired during a healthy reread of 400 s, and `status` had no reason.

**Cause.** The rule counted verifying servers, but took progress only from the missing bytes, which a reread does not change.

**Fix.** It counts only servers that download or lack bytes. A hung disk raises `RackswarmNodeWarning`, and a server with a reason `RackswarmChannelStalled`.

**Cost.** A reread that is merely very slow raises no alert, since no metric has its progress.

**Test.** "a long reread is no stall" in `packaging/prometheus/alerts_test.yml`.
