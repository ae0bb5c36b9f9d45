# `remove-node` discards the crash of a canary (open)

**Found by.** A model, as a tester, with real processes.

**How it showed.** Two canaries crashed just after their hooks and rebooted, so the promotion was refused. After `remove-node` of one, `activate` exited with 0.

**Cause.** Only the canary's report holds such a crash, and one crashed canary refuses nothing.

**Fix.** None was built. Trackers would have to store these crashes apart from failed activations, which also halt rollouts. A refusal after a single crash would turn one power loss into a blocked promotion.

**Tests.** `TestCrashOnProbationOutlastsTheRemovalOfTheCanary` is expected to fail. A fix in the trackers must extend its snapshot.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. The crash is an entry of the rollout, which outlasts the server (`TestCanaryFailureOutlastsRemovalAndRestaging`). The controller keeps the crash of a removed server (`TestEveryStandingFailureRefusesAPromotion`).

**Successors of deleted tests.** `TestCanaryFailureOutlastsRemovalAndRestaging`
