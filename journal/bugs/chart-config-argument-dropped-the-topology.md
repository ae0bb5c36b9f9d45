# A --config in extraArgs dropped the site and rack

**Found by.** A model, as an independent tester.

**How it showed.** The chart accepted it without `agent.labelsFromNode`, and for an origin.

**Cause.** The last `--config` replaces the file with the topology of the Node.

**Fix.** The chart refuses it for agents and origins.

**Cost and limits.** Each setting must be passed as a flag.

**Test.** `TestChartRefusesAnotherConfigurationFile`.
