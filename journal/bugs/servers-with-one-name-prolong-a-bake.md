# Short-lived servers with one name prolong a bake (open)

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A step's only added server is replaced again and again under one name, each time before a bake has passed. The step never ends.

**Cause.** The limit on replacements counts entries, and one name has one entry.

**Fix.** None was attempted. The entry would have to count its exits, without letting a few restarts of an agent end the bake.

**Test.** The expected failure `TestShortLivedServersWithOneNameProlongNoBake`.
