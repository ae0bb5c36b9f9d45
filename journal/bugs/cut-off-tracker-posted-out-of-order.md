# A tracker that was cut off posted events out of order

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** A tracker reached the nodes and the webhook, but no other tracker. After an outage of the webhook, it posted three commands before the rollout events between them.

**Cause.** It derives commands from the nodes' records, has no rollout events, and posted because it heard no other member.

**Fix.** A member that is cut off posts nothing. The tester's script waited for a post of that member, so it was rerun with an outage that ends after 35 s.

**Open.** A member posts in the order of its own log. If its partition ends before the outage does, its derived commands still precede the rollout events that it copies afterwards.
That was seen only in a unit test. Deriving no command while cut off would end it, but `events` on that tracker would then omit commands without a gap.

**Tests.** `TestMemberThatIsCutOffIsNoSender`. `TestCommandThatWasDerivedBehindAPartitionFollowsEarlierRolloutEvents` is an expected failure.

**Cost.** While no majority of the trackers is connected, undelivered events wait.
