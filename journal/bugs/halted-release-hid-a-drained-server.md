# A halted release hid a server on which the previous one had failed

**Found by.** A model, as an independent tester.

**Symptom.** The hook of v2 failed on a server, which stayed drained. v3 halted the rack before its turn. `status` showed it as `staged`, with only the halt as its reason. In one run, it also warned that no channel had both a hook and a release, although one had both.

**Cause.** A failure below the selected release was not shown, since that release was expected to replace it. The warning omitted that a failed release cannot end a drain.

**Fix.** A halted server whose own hook has failed is `failed`, with both reasons. The warning names the condition.

**Cost.** None. The server does not count as a failure of the halted release.

**Test.** `TestHaltedReleaseHidesNoEarlierHookFailure`.
