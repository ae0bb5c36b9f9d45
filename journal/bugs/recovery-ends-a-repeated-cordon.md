# A recovery ends a cordon that the discarded history has lifted and set again

**Found by.** A model, as an independent tester.

**How it showed.** A server was cordoned at a fork. Both sides uncordoned it, and the discarded side cordoned it again. The recovery ended that cordon, and the server switched.

**Cause.** `keepRestrictions` compared only the head with the fork. A repeated pause or cap was lost too.

**Fix.** It compares the head with every record of its side. If the trackers lack some that may have lifted a restriction, all of the head's count as added.

**Cost and limits.** In that case a restriction that the selected side has lifted returns. The head alone is the same whether or not its side has lifted it and set it again, and a needless cordon is the safer error.
A position for each restriction would decide it, but commands of the earlier version drop unknown fields. A publisher would then change the digest that an operator has attested, so the trackers would refuse its commands, a rollback too, in every fleet with a cordon or a cap.

**Tests.** `TestRecoveryKeepsACordonThatWasLiftedAndSetAgain`. `TestRecoveryRestoresNoLiftedCordonWithoutTheRecordsOfTheDiscardedHistory` is an expected failure.
