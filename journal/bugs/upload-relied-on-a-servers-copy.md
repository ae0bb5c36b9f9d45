# A failed upload lost a rollback release that a server had kept

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** An upload evicted v1 from the origin. The server then evicted it for another channel, or lost its disk, and the upload was interrupted.

**Cause.** An upload could evict what one server kept, and a lease prevented no eviction for space.

**Fix.** An upload evicts no rollback release without `--allow-eviction`. While no origin has a retained release, and no consent has deleted it, two servers pin it until the refill.

**Cost.** A full origin refuses an urgent fix until the command has that flag. Two servers that are short of space wait for the refill, or for a minute if it does not fit.

**Not done.** A server still evicts its rollback release while no origin asks for it. Requiring an answer would stop every rollout on small disks while the origins are down.

**Tests.** `TestUploadEvictsNothingThatAServerKeepsWithoutConsent`, `TestServerKeepsTheLastCopyUntilTheOriginHasRefilledIt`
