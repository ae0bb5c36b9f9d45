# A paused source sent pieces twice

`TestInterruptedUploadDoesNotDisturbAnEarlierOne` failed once on two busy cores: a server had downloaded 3 of 65 pieces twice. Its log showed that it never opened the other release, which was the first guess.
The cause is inferred from the code. A silent source's leases are cancelled and granted again, from the same source if it is the only one. When it continues, it answers both requests.

A fetch now resumes the cancelled request to that peer, if that is still unanswered or being written. It is sent again only once the peer confirms the cancellation (`TestCancelledFetchFinishesOnce`).

That does not end all duplicates. At a load average above 100, `TestInterruptedPublicationDisturbsNoOther` later counted 8 of 65 with the race detector.
On one core beside 50 busy loops, it counted 9 in one of 15 runs. A traced copy without the second publication then had one or two duplicates in 2 of 28 runs: the origin was 0.4 to 0.9 s late, and the peer supplied the piece too. That is intended, so the test was wrong.

Its limit of 105% now applies to a fleet of one server, which has one source. With one server and with two, each must also open exactly one release, once, and delete none. That passed 22 of 22 runs under the same load.
