# The reload of one channel rolls back another channel's plan (open)

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** While `default` baked, a good release of another channel reloaded the shared service for 20 s. The health check of `default` failed three times, and its good plan rolled back.

**Cause.** A drain and a reload stop the whole service, but only the channel's own suspend its checks.

**Attempt.** Excusing the checks that overlap another channel's hook let bad releases pass their steps, and is undone: see [that bug](reload-of-another-channel-hid-a-bad-release.md).

**Why it stays.** The agent sees the same checks and hooks in two histories: the other channel's hook stops a shared service, or the services are separate and the release fails by itself during that hook. The second must halt the plan, so both do. Telling them apart needs a new setting for the channels that share a service.

**Rejected on paper.** A server could delay the hooks of other channels while a plan observes it. Two plans that have each begun on another server then wait for each other, and an urgent fix waits for a whole plan. Repeating the activation and its bake after an overlap still passes a release that fails only once.

**Test.** `TestReloadOfASharedServiceFailsNoOtherChannel`, an expected failure.
