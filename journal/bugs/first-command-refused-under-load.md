# A test's first command was refused under load

A model saw this once, in a run of the whole suite.

**Symptom.** `TestLeadershipLeavesAHungDisk` failed in its setup, before any fault. Its first `publish` formed the group, and then exited with `nothing was changed` and `no majority of the tracker group has answered within 2s`.

**Probable cause.** The three trackers' disks are loop devices on a disk that the other tests share. They took about 8 s to store the new group, and one applied its first record 3 s after the leader. The disk's latency was not measured.

**Cause in the product.** The formation and the command's own record shared one timeout of 12 s, although the formation shows that a majority answers.

**Fix.** The timeout starts again once the command has formed the group.

**Cost.** A fleet's first command can take up to 24 s to fail, if the majority is lost just after a slow formation.

**Test.** `TestFormationDoesNotConsumeTheCommandTimeout` has a mock tracker with those delays. Disks that need over 12 s for one step still fail the command, safely.
