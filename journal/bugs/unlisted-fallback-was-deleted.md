# A fallback that did not count as complete was deleted

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** After a power loss, servers deleted the intact fallback of their plan, whose rollback then waited for a holder. Without any fault, `deploy` made a late server delete its partial download of the fallback.

**Cause.** A fallback was kept only if the inventory listed it as complete, which needs its index. Only a retained release is hashed to replace that.

**Fix.** Any other fallback is the first rollback release of its channel. Once it is found complete, it is pinned.

**Cost.** A partial fallback stays until the plan is confirmed, unless its space is needed.

**Not done.** Pinning a partial fallback could keep the release of the plan from fitting. By reading, a restart without trackers still deletes a partial download of the last good release under a halt without a plan; that was not reproduced.

**Tests.** `TestIncompleteFallbackOfAPlanIsRetained`
