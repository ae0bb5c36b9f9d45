# A rolling restart of ephemeral agents ended a bake

**Found by.** A model, as an independent tester.

**How it showed.** The agents that a step adds restarted one at a time. The bake ended with the last restart, and a bad release reached the next step.

**Cause.** An exit deleted the entry, the new one was late, and a server of an earlier step satisfied the rule that one server bakes in full.

**Fix.** The entry outlasts the exit. One of the servers that the step adds must bake in full while any of them can.

**Cost and limits.** If all of them leave cleanly, the step waits one minute for a replacement and then continues, since a longer wait would stall a plan after a scale-in.

**Test.** `TestRestartOfEphemeralAgentsEndsNoBake`, `TestReplacementOfTheAddedServersRepeatsTheBake` and `TestScaleInOfTheAddedServersStallsNoPlan`.
