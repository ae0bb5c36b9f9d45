# Two pending records blocked two trackers of three

**Found by.** A model, as an independent tester.

**How it showed.** A leader accepted a command and was cut off. The next accepted another, and its follower died. The two then waited for the dead member.

**Cause.** The acceptor state had nothing by which to rank two records, since terms start anew in each cluster.

**Fix.** It has the cluster, the term and the clusters that the process had left before. A later leader would have found a committed record, so its own wins.

**Cost and limits.** Two records of clusters that no one process has been in still need every member.

**Tests.** `TestBootstrapPrefersThePendingRecordOfTheLaterLeader`; 500 seeds of `TestRandomHistoriesAreLinearizable` passed.
