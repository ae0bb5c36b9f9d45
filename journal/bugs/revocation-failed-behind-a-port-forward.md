# A revocation by name failed behind a forwarded port

**Found by.** A model, as an independent tester.

**How it showed.** `certificate revoke NAME` asks for `--force` if the operator reaches the tracker through a forwarded port with another number.

**Cause.** The command counts the tracker's advertised address among the nodes that do not answer, and also dials it to read the name in its certificate.

**Fix.** A tracker's snapshot names its own address in the group, so the command takes both addresses for one tracker.

**Cost and limits.** A tracker of an earlier version still needs `--force` there.

**Tests.** `TestRevocationByNameWorksAtAnotherAddressOfTheTracker`.
