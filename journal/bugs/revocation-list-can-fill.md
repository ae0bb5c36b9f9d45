# A full revocation list refuses every revocation

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** After 10,000 revoked serials, `certificate revoke` failed, also after `rotate-key`.

**Cause.** Every record carries the list, which only grows.

**Fix.** Open. The limit is now 20,000 entries, because a revocation by name takes two. That only moves it.

**Rejected.** Dropping expired entries: a serial has no expiry in the list, a name serial has none at all, and nodes take a record that lacks a revocation of another for no descendant of it. An entry for every certificate before a time would bound the list, but needs a new command, a renewal of every host, and no node of an earlier version.

**Cost.** A fleet with a full list needs a new authority.

**Tests.** `TestFullRevocationListAcceptsARevocation`, an expected failure.
