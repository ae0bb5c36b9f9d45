# A revocation by name fails behind a forwarded port

**Found by.** A model, as an independent tester.

**How it showed.** `certificate revoke NAME` asks for `--force` if the operator reaches the tracker through a forwarded port with another number.

**Cause.** The command counts the tracker's advertised address among the nodes that do not answer, and also dials it to read the name in its certificate.

**Fix.** None; this is **open**. Skipping that dial for a serial in the issuance log did not suffice, and was reverted.

**Cost and limits.** Forward the tracker's own port number, or pass `--force`.

**Tests.** `TestRevocationByNameWorksAtAnotherAddressOfTheTracker` is an expected failure.
