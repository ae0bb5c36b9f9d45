# The scale-in of joined servers failed a plan

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**Symptom.** Two servers joined a later step of three. With two tolerated failures among the five, their clean exit rolled the plan back.

**Cause.** Each counted as its own replacement.

**Fix.** A server that has joined before the bake and left again replaces none, if the step's servers from before the plan are all still there.

**Limit.** Otherwise it still counts as a replacement, which can only halt a plan sooner. Entries have no order of joins and exits.

**Test.** `TestScaleInOfJoinedServersFailsNoPlan`.
