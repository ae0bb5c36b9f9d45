# A recovery ends a cordon that the discarded history has lifted and set again

**Found by.** A model, as an independent tester.

**How it showed.** A server was cordoned at a fork. Both sides uncordoned it, and the discarded side cordoned it again. The recovery ended that cordon, and the server switched.

**Cause.** `keepRestrictions` compares only the head with the fork. By reading, a repeated pause or cap is lost too.

**Fix.** Open: no fix was tried yet.

**Test.** `TestRecoveryKeepsACordonThatWasLiftedAndSetAgain`, an expected failure.
