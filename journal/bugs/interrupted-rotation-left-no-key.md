# An interrupted rotation left no valid key

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** Most nodes were cut off between the two records of `rotate-key`. It ended as `unknown`, a repetition failed, and `status` and `rollback` were refused for the certificate.

**Cause.** The trackers had committed the rotation, and the new key was stored only on success.

**Fix.** After any failure, the command reads the newest record. If that has a later generation than the directory, it issues a key of that generation. A repetition does so too, which covers a killed command. A rotation that no tracker has committed still leaves no key.

**Rejected.** A pending key on disk would have to be tried by every command, and could itself rotate the key later.

**Cost.** A failure takes up to 2.5 s longer.

**Tests.** `TestRepeatedRotationWithoutAQuorumLeavesAValidKey`.
