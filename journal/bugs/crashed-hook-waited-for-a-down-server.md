# A crashed hook waited for the slot of a down server

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** A server crashed in its hook, and the trackers lost their disks. It neither repeated the hook nor reverted while another server of its rack was down.

**Cause.** The repetition needs a grant, and the unreachable server held the rack's only slot.

**Fix.** Unreachable servers do not delay that repetition. The crashed server is out of service already, and its crash still counts.

**Test.** `TestCrashedHookIsRepeatedBesideADownServerAfterTheTrackersAreEmptied`.
