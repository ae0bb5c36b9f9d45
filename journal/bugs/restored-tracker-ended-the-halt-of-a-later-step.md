# A restored tracker ended the halt of a later step

**Found by.** A model, as an independent tester of an earlier fix, which had caused it.

**How it showed.** A server of step 2 died during the bake, and the plan halted. The sole tracker started from a backup from step 1, and the release reached step 3.

**Cause.** `mayHaveEarlierGrant` trusted the stored step, so the dead server counted as down before its turn.

**Fix.** A server that runs the release shows that its step was reached. An unreachable server of that step then counts as silent.

**Cost.** After a restore, a server of that step that was down before its turn also halts the plan, until it returns or `clear-halt` runs.

**Tests.** `TestRestoredTrackersKeepTheHaltOfALaterStep` failed before the fix.
