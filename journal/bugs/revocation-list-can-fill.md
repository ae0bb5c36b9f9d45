# A full revocation list refuses every revocation

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** After 10,000 revoked serials, `certificate revoke` failed, also after `rotate-key`.

**Cause.** Every record carries the list, which only grows.

**Fix.** A full list of 20,000 entries makes room by dropping certificates of `issued.crt` that nodes refuse anyway: first those of a revoked name, and then expired ones that cannot sign.
It drops no more than it must, so it stays full. That tells a node which is beyond the lineage of a record that it may lack old entries, and tells `renew` that an expired certificate may have been revoked.

**Still open.** 20,000 entries that may all be needed: revoked names, valid certificates, and serials that `issued.crt` lacks. A list cannot tell an unknown serial or name whose certificates have expired from one that another copy of the directory has certified for longer.
Dropping it would readmit the second. An entry for every certificate before a time would bound the list, but needs a new command, a renewal of every host, and no node of an earlier version.

**Cost.** A fleet with such a list needs a new authority. With a full list, renewing an expired certificate needs `--readmit`, and a node that predates name serials accepts the dropped certificates of a revoked name.

**Tests.** `TestFullRevocationListDropsOnlyEntriesThatNodesRefuseAnyway`, `TestFullRevocationListMakesRoomByDroppingAnExpiredCertificate`; expected failure: `TestFullRevocationListAcceptsARevocation`.
