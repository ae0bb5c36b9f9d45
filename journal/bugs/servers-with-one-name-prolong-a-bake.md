# Short-lived servers with one name prolonged a bake

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A step's only added server was replaced again and again under one name, each time before a bake had passed. The step never ended.

**Cause.** The limit on replacements counted entries, and one name has one entry.

**Fix.** `Entry.ReplacementCount` counts each return with an empty disk after a clean exit, and the limit includes it. A restart with the same disk is no replacement, and a crash remains a failure.

**Cost.** One stored field. As with different names, the bake can end although none of the added servers has lived that long.

**Tests.** `TestShortLivedServersWithOneNameProlongNoBake` and `TestRestartsWithOneDiskEndNoBake`.
