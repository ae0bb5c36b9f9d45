# Hosts that crashed once and stayed up ended the halt

**Found by.** A model, as a tester, with real processes.

**Symptom.** A release crashed each host 2 s after its hook, and halted at 6 of 12. A minute after those had rebooted, it crashed the other 6, and was listed as `succeeded`. Rebooted canaries passed the soak time too.

**Cause.** Uptime after a restart counted as proof of the release, although it says nothing about a switch.

**Fix.** In part. If a server of a rack has restarted since its hook, and none has passed the soak time without a restart, one server at a time switches as a trial. If it survives the soak time, the rollout resumes. If it crashes, no uptime ends its failure, so two trials halt the rack until a command. A tester passed the first version with one rebooted canary, as it required two, and promoted a halted canary rack once its hosts had rebooted; their failures now refuse that. A crashed trial that became a canary of the fix ended the halt too, so no report withdraws a trial's failure, and a server with a turn for another release is no survivor.

**Still open.** The two trials crash, and racks below 10 servers have no soak time and so no trial. [Canaries](rebooted-canaries-were-promoted.md) refuse a promotion only if several crash. Some further host must be exposed: a release that crashes the first hosts once produces the same messages as a power loss of those hosts, after which a good rollout must finish without a command.

**Rejected.** Never ending such a failure: `TestHaltOutlastsTheRebootOfHostsThatCrashedAfterTheirHook` and `TestRolloutResumesAfterOnePowerLoss` then fail, since one power loss halts a good release for good. Trials of 5 s in small racks were tried in virtual time. With crashes 2 or 4 s after the hook, they spared no host of 4, one of 6, and two more of 9. They were dropped, since a few unrelated restarts there hit all of the servers that have switched, and could halt a good release for good.

**Cost.** One field. Up to one hook and one soak time after such restarts, which include clean ones later than a minute after the hook, and beside agents of an earlier version. A second power loss, of both trials, needs `clear-halt`.

**Tests.** `TestReportDoesNotWithdrawTheFailureOfATrial`, `TestCanaryOfAFixDoesNotProveTheReleaseThatCrashedIt`, `TestOneRebootedCanaryLeadsToTrials`, `TestCrashesOfSeveralCanariesOutlastTheirReboots`, `TestSecondCrashesAfterRebootsHaltUntilClearHalt`, `TestRolloutResumesAfterOnePowerLoss`; `TestHaltOutlastsHostsThatCrashedOnceAndStayUp` is expected to fail.

**With the [rollout controller](../rollout-controller.md),** which replaces these rules and their tests. A crash during the observation stands until an operator's command (`TestHaltOutlastsHostsThatCrashOnceAndStayUp`). The cost is that a power loss does too.

**Successors of deleted tests.** `TestHaltOutlastsHostsThatCrashOnceAndStayUp`, `TestCrashOfACanaryOutlastsTheTrackersAndAMove`
