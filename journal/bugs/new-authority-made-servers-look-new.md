# After a new authority, serving servers looked new

**Found by.** A model, as an independent tester.

**How it showed.** After the documented procedure, a whole rack reloaded at once, a cordoned server missed a rollback, and servers ignored `clear-halt` and `retry-hook`. The procedure also downloaded active releases again, and lacked `trackers init`.

**Cause.** Without its history, a server reported no release although `current` existed. One that accepted the old fleet's backup kept the position of that fleet's last command. `publish` took the cuts only for a channel's first release, and from any eight releases that a server held.

**Fix.** A server without a history reports the manifest under `current`, and its name once a record has one. It drops a command position above the record. `publish` takes the cuts from the unnamed releases that the channel's servers run. A test runs the manual's commands.

**Cost.** The first activation in the new fleet keeps the limit of the rack, and so takes longer.

**Tests.** `TestDocumentedReplacementOfTheAuthorityKeepsLimitsAndCordons`, `TestNewAuthorityKeepsTheCutsOfEachChannelsRelease`, `TestCommandOfAnotherFleetHidesNoRetry`.
