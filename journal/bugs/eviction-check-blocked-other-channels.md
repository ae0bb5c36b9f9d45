# A server's wait for an origin's reread blocked a rollback in another channel

**Found by.** A model, as an independent tester.

**Symptom.** A staged release needed the space of a large rollback release. Until the origin had reread that, a rollback in another channel did not start.

**Cause.** The eviction check ran under `deletionSlot`, which every request for space and every collection needs.

**Fix.** The requester gives up the slot and its reservation during a check, and then measures and plans again. Giving up only the slot failed: the other request counted the reservation, and needed the same eviction.

**Cost.** One more measurement of the disk for each check.

**Test.** `TestEvictionCheckDelaysNoOtherRequest`.
