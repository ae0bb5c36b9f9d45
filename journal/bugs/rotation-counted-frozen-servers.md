# A key rotation counted frozen servers

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Two of three servers froze 4 s before `rotate-key`. It ended `unknown`, and no key was valid, not even for `status`.

**Cause.** Its [check for half of the servers](rotation-without-quorum-locked-out-operators.md) read their reachability, which lags, and says nothing of their disks or versions.

**Fix.** It first commits a record that changes nothing, under a temporary key of the current generation, and stops unless that has a quorum.

**Cost and limits.** One more record for each rotation. Servers can still fail between the two.

**Test.** `TestRotationJustAfterMostServersHaveFrozenKeepsTheKey`.
