# A lost index was never written again

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** After a power loss, every new release waited for a hash of a whole rollback release.

**Cause.** Only an open release wrote its index.

**Fix.** The scan of a closed release stores its result.

**Cost.** One sync of its directories.

**Tests.** `TestLostIndexOfAClosedReleaseIsHashedOnce`
