# A paused source sent pieces twice

`TestInterruptedUploadDoesNotDisturbAnEarlierOne` failed once on two busy cores: a server had downloaded 3 of 65 pieces twice. Its log showed that it never opened the other release, which was the first guess.
The cause is inferred from the code. A silent source's leases are cancelled and granted again, from the same source if it is the only one. When it continues, it answers both requests.

A fetch now resumes the cancelled request to that peer, if that is still unanswered or being written. It is sent again only once the peer confirms the cancellation (`TestCancelledFetchFinishesOnce`).

That does not end all duplicates. At a load average above 100, `TestInterruptedPublicationDisturbsNoOther` later counted 8 of 65 with the race detector. The likely cause is a late transfer that was repeated from another source, which is intended; it was not confirmed.
