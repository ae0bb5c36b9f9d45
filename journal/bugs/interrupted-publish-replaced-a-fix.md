# The repetition of an interrupted `publish` replaced a later fix

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `publish v2` got SIGTERM, and called its repetition safe. The fix v3 committed. The repetition exited with 0, and the hooks ran v1, v3, v2. After SIGKILL it was superseded.

**Cause.** A signal removed the publication from the record together with its rank, so the fix had nothing to supersede.

**Fix.** After a signal or `--timeout`, the publication moves to `interrupted_publications`, where it has a rank but no lease. It then follows the [rules for a killed one](repeated-publish-replaced-a-fix.md).

**Rejected or failed.** At first, a repetition whose files could not be compared ranked as a new command if all others were interrupted. A tester showed that it then superseded a later fix. A flag in `publications`: a reader that ignores it sees a live upload. On paper: keeping the rank after every failure. A refused source would then lose its name to the next release, and `failed` does not ask for a repetition. Exempting a later `--stage` would let a repetition discard a staged fix.

**Cost.** After an interrupted `publish v2` and another release or a rollback, v2 needs a new name. The repetition is refused if it finishes before a publication that started in between. Beyond 32 publications in a channel, the oldest interrupted one is superseded, so that it displaces no running one (`TestDisplacedPublicationDoesNotReplaceALaterFix`). A tester then showed that a killed one counts as running until it lapses, so every displaced publication now loses its name (`TestKilledPublicationThatIsDisplacedDoesNotReplaceALaterFix`).

**Tests.** `TestInterruptedPublicationDoesNotReplaceALaterFix`, `TestRepetitionOfAnInterruptedPublicationDoesNotEndARunningFix` and `TestRepetitionDoesNotEndALaterInterruptedPublication`.
