# `deploy` never ended if its fallback lacked a server's variant

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A release failed on new hardware, and the command waited for that server's rollback.

**Cause.** The wait excused only unreachable and unhealthy servers.

**Fix.** It counts a server without a variant as unavailable, does not await the controller's success, and names it in the error. `deploy` of a staged release also warns of servers without a variant.

**Cost and limits.** That server keeps the failed release, since no other exists for it.

**Tests.** `TestRollbackOfAPlanEndsWithoutAServerThatHasNoVariant`.
