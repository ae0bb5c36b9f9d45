# `rollback` committed a release that no node held

**Found by.** A model, as an independent tester.

**How it showed.** Both holders had the same rotted or edited piece, or the only holder evicted the release for another channel during the command. The command ended as `unknown`, but the release became active, and a new server got none at all.

**Cause.** Only a sole holder reread its copy before the commit, and a lease prevented displacement but no eviction.

**Fix.** Holders reread before the commit until one is intact. That request, which an origin can forward, and the rollback's lease both pin the release, and the node answers once its engine has that policy. An origin now always gets the lease, which removed a special case.

**Cost.** A rollback without `--skip-rehash` commits one read of the release later: 30 s for 60 GB at 2 GB/s (extrapolated). A rollout of the bad release continues meanwhile, unless it is paused. Another channel may wait for space for up to 3 minutes after a command that died.

**Left.** If no holder can be dialled, directly or through an origin, or none finishes at 100 MB/s, the command still commits on their reports. Refusing would block the rollback of an operator behind a firewall while the origin is down.

**Tests.** `TestRollbackToRottedCopiesOfServersIsRefused` replaces a test that required the commit with two servers. `TestOnlyTheLeaseOfARollbackPinsItsRelease` and `TestRollbackAsksHoldersUntilOneIsIntact` cover the parts.
