# A `--label` in the chart dropped the labels of the Node

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** With `agent.labelsFromNode` and `--label=pool=blue` in `agent.extraArgs`, an H100 node activated the default variant.

**Cause.** The copied labels are in the file of `--config`, and the command line takes precedence over it.

**Fix.** The chart refuses `--label` and `--config` beside `agent.labelsFromNode`.

**Cost.** A fixed label must be a label of the Nodes.

**Tests.** `TestChartRefusesAFlagThatDiscardsTheLabelsOfTheNode`.
