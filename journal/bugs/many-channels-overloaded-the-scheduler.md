# Hundreds of channels overloaded a scheduler

**Found by.** A model, as an independent tester.

**How it showed.** Under a cap, 12 new servers with 450 channels had activated none after 70 s. Each scheduler blocked for seconds, and its standby took over and blocked too.

**Cause.** A directive lists the starved downloads that have a working supplier. Judging a supplier visits every content, and that was repeated for each starved content of each member.

**Fix.** A path is judged once for all the directives of a pass.

**Test.** `TestCostOfADirectiveIsLinearInTheStarvedContents`: one directive for 1,000 contents took 58 ms before.
