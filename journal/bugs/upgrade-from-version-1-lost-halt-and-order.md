# The upgrade from version 1 ended a halt, and reversed the order of releases

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A release that had halted on 2 of 12 servers reached 10 during a rolling upgrade. A cordoned server followed a rollback to a newer release, and ignored one to an older.

**Cause.** Neither version's agents understood the other's reload exchange. The first command bound the release names newest first, and cordons read that table as the order of publication.

**Fix.** Agents answer `/v1/reload` with their own attempt, and a tracker turns the failed hooks of its stored version 1 reports into attempts. The first version 4 record sorts the names of version 1, which also repairs a table that an earlier upgrade reversed.

**Cost and limits.** That command reads the history once. The repair needs the version 1 records among the trackers' last 512.

**A later failure.** A hook that failed on an old agent after the trackers' upgrade halted nothing, since its reports are refused. The controller now takes the failure from each refused hello. `TestHookThatFailsOnTheFirstVersionHaltsUpgradedServers` runs the released binary, and times out without that.

**Tests.** `TestFailedHookOfAVersion1ReportBecomesAnAttempt` and `TestUpgradeBindsVersion1NamesInTheOrderOfPublication` fail with the fixes disabled.

**Successors of deleted tests.** `TestFailedHookOfAVersion1ReportIsMigrated`

**A regression.** Once processes of other versions were refused, the release reached 7 of 12 servers again. The stored data was whole: a stopped fleet of each released version keeps its halt, even while its failed servers stay down (`TestStoredHaltOfAReleasedVersionNeedsNoFailedServer`). The running agents of version 1 switched, since they take a refused `/v1/reload` for consent.
The refusal of that path is now a constant answer, "I have failed, and claim the slot" (`TestRunningAgentOfAReleasedVersionKeepsItsHaltBesideUpgradedPeers`). No new code can answer for a server that is down, so CHANGELOG.md says to restart the failed ones last.
