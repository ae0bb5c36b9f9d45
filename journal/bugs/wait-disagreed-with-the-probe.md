# `wait` disagreed with `/readyz/release`

**Found by.** A model, as an independent tester.

**How it showed.** `wait` exited with 0 on a release whose file the agent knew to be deleted or overwritten, and on the old variant of a relabeled server. It blocked on an intact release beside a file of mode 0600.

**Cause.** It inferred damage from file modes, and knew the labels only through a mark that a running agent writes from its history.

**Fix.** The agent stores what it knows beside the symlink: `current.incomplete`, which the probe updates before it answers, and `current.variants`. `wait` reads those, and takes `--label`. An agent without a history checks its labels against the same list.

**Cost.** One small file for each change. On a read-only disk the mark cannot be written, so only the probe shows new damage.

**Tests.** `TestWaitAndTheProbeAgreeOnDamage`, `TestWaitIgnoresUnlistedPrivateEntries`, `TestWaitRefusesTheVariantOfEarlierLabels`.
