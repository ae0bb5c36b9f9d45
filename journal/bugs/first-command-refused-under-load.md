# A test's first command was refused under load

This is open, and was seen once, in a run of the whole suite.

**Symptom.** `TestLeadershipLeavesAHungDisk` failed in its setup, before any fault. Its first `publish` formed the group, and then exited with `nothing was changed` and `no majority of the tracker group has answered within 2s`.

**Probable cause.** The three trackers' disks are loop devices on a disk that the other tests share. They took about 8 s to store the new group, and one applied its first record 3 s after the leader. The disk's latency was not measured.

**Not tried.** Letting a command that has just formed the group wait longer for a majority. Neither the test nor the product was changed.
