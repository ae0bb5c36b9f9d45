# A staged release took the space of a committed rollback

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A rollback needed a server's free space and that of a release which an origin was rereading. A release that was staged in another channel meanwhile took the free space, and the rollback stalled with `disk is full`.

**Cause.** A regression: `runCheck` cleared the requester's reservation for the whole eviction check.

**Fix.** The reservation is suspended instead, and counts as headroom for requests of at most its priority. Such a request is refused unless both fit after all possible evictions. It does not perform or await the other's eviction.
The first fix exempted uploads, since they can be evicted. A second tester showed that most releases arrive as uploads, and that the commit pins one without another request, so the exemption is gone.

**Cost.** Such a request may report `disk is full` until it is repeated after the check. It assumes that the check succeeds, as the first request does.
An upload evicts no rollback release, so on such a server it may start only after the check or its commit. One that had its space before the rollback, and is committed during the check, keeps that space, as if it had been committed first.

**Test.** `TestRequesterKeepsItsSpaceDuringAnEvictionCheck`.
