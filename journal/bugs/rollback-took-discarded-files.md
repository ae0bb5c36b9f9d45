# `rollback NAME` activated a discarded history's files

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Both sides of a fork had published a `v2`, and the selected side nine later releases. After `trackers recover --history`, `rollback v2` exited with 0, and every server ran the discarded files.

**Cause.** For a name outside the newest record, the command took the stored record with the highest position, whichever side had signed it. `pull NAME` and `publish --base` did the same.

**Fix.** All three use `FindInHistory`, which accepts only the content to which the newest record binds the name, and prefers the selected side's manifest of equal files. It also resolves `NAME~DIGEST`, which no stored record has if the selected releases fill the recent ones.

**Cost.** One more request to the trackers for such a name.

**Tests.** `TestNameHasTheFilesOfTheSelectedHistory`, `TestHistoryLookupPrefersTheSelectedManifestOfEqualFiles`.
