# A hook's argument dropped the chart's reserve

**Found by.** A model, as an independent tester.

**How it showed.** `--reserve-space` within a hook's command in `agent.extraArgs` removed the agent's `--reserve-space=20%`.

**Cause.** The chart searched the arguments joined by spaces.

**Fix.** It matches only the start of an argument.

**Test.** `TestChartKeepsTheNodeAboveTheEvictionThresholdOfTheKubelet`.
