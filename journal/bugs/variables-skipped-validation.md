# Values from the environment skipped validation

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** `RACKSWARM_ACTIVATE_LABEL=gpu=` activated every server. One invalid pair in `RACKSWARM_LABEL` dropped all labels of an agent, which then ran the default variant. `RACKSWARM_TRACKER="A, B"` reached only A.

**Cause.** kong calls `Validate` only for a flag from the command line or a resolver, and reads variables in another place. Later code relied on that validation.

**Fix.** A resolver supplies each variable, so its value takes the path of any other. The error names the variable.

**Cost.** A node with an invalid variable no longer starts.

**Tests.** `TestVariablesAreValidatedLikeFlags`, `TestTrackerVariableMayHaveSpaces`.
