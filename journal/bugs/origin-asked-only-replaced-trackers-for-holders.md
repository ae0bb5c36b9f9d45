# After a tracker's replacement, any stopped server kept an origin unready

**Found by.** A model, as an independent tester.

**Symptom.** After `trackers add` and `trackers remove`, a restarted origin that lacked a retained release failed `/readyz` while any server was down.

**Cause.** It asked only its `--tracker` flags for the holders.

**Fix.** It asks the trackers of its session, which include the members in the newest record.

**Cost.** None.

**Test.** `TestOriginAsksAMemberThatReplacedItsTrackerForTheHolders`.
