# A pause kept a restarted origin from repairing itself

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** The origin stayed one piece short, `paused by an operator`, until `resume`.

**Cause.** A pause exempts a release that was complete, which only the process remembered.

**Fix.** The list of releases stores that for each selection of a release.

**Cost.** One more write of the list for each release. A node that has lost all pieces but not its state downloads its complete releases again during a pause.

**Tests.** `TestRestartedOriginRepairsItselfDuringAPause`
