# A release that had crashed its canaries was promoted after their reboots

**Found by.** A model, as a tester, with real processes.

**How it showed.** Each canary crashed just after its successful hook, while no rack peer waited. Once they had rebooted, `activate` promoted the release.

**Cause.** Only their silence refused the promotion. A restarted agent could not tell a crash just after its hook from a routine restart a day later.

**Fix.** A canary stores a marker for a minute after its hook, and removes it at a clean exit. An agent that finds the marker reports the crash. If most canaries, and at least two, have crashed or are still silent, `activate` and `publish` refuse until `clear-halt` or `cordon`. The outcome is `failed`, so no script rolls back.

**Cost and limits.** One report field, and one small file on canaries. A power loss of most canaries within that minute needs `clear-halt`. A single canary refuses nothing, and neither does one with a full or restored disk.

**Tests.** `TestCanariesThatCrashedAndRebootedRefuseThePromotion`, `TestOnlyACrashWithinTheProbationOfACanaryIsRemembered`, `TestOnlyCrashesOfMostCanariesOnProbationRefuseThePromotion`.

**Successors of deleted tests.** `TestCrashIsAFailureOnlyDuringTheObservation`, `TestEveryStandingFailureRefusesAPromotion`
