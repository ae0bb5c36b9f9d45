# A second failure of an origin failed a publication with variants

**Found by.** A model, as an independent tester, with real processes.

Before the commit, the command confirms each variant, uploads what is missing, and then checks all of them once more.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One origin had restarted and held every variant, but `publish` timed out while another hung | Each variant dialed the hung origin first, for 5 s. | A variant first dials the origin that has confirmed the previous one. None is redirected to an origin that has failed. | `TestVariantReconnectsFirstToTheOriginThatHasConfirmedThePreviousOne`, `TestOriginThatFailsARedirectedVariantIsDialedForNoOther` |
| `publish` exited with 1 after a restart during a repeated upload | The last check had no retry, and used the connections from before the restart. | Any failure of it but a refusal repeats the confirmation. | `TestConfirmationOfVariantsIsRepeatedAfterALostConnection` |

**Tried.** Ending only the redirection left the timeouts, since a variant also dialed its own origin last.

**Cost and limits.** The confirmation runs at most four times. If the origin with room for all variants fails one of them and returns at once, the others do not move to it.
