# `--wait` omitted a server that only a silent tracker knew

**Found by.** A model, as a tester, with real processes.

**Symptom.** A new server registered behind a partition. The wait exited 0, and did not mention that tracker.

**Cause.** No node on the operator's side knows the server.

**Fix.** In part: the wait warns, and names the tracker. It still exits 0. The omitted server cannot catch up behind the partition, so it activates no superseded release, and takes the new one when the link returns.

**Why the rest is impossible.** Compare two runs: in one, a tracker has died; in the other, it is cut off, and a new server registers there afterwards. The command receives the same messages in both. It must succeed in the first, since commands survive the loss of a minority of trackers, so it succeeds in the second.

**Cost.** None.

**Rejected.** By reasoning: waiting for every tracker. One that is down cannot be told from one that is cut off, so a single lost tracker would fail every deployment.

**Tests.** `TestWaitNamesTheCutOffTrackerOfANewServer`, with a real partition; `TestWaitNamesATrackerThatDidNotAnswer`.

**With the durable log.** The log decides who is a member, and a tracker confirms a server's switch only after it has committed that server's registration. So a tracker that commits a later command knows every server that one has let switch, and the omitted server has not joined yet (`TestWaitAwaitsAServerWhoseOnlyTrackerIsCutOffAfterItsFirstSwitch`). The argument above still holds for that server. A new server that reaches no working tracker can still switch on a confirmation that its peers relay, and no wait knows it until it registers.
