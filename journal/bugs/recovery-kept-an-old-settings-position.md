# A recovery changed the settings, but not their position

**Found by.** A model, as an independent tester.

**How it showed.** By reading, and then in a unit test: a recovery with a discarded side's pause had the `SettingsPosition` of the selected side. A later recovery would take that pause for one from before the fork, and could end it.

**Cause.** The position advanced only if the settings differed from those of the parent, which need not be the selected head.

**Fix.** It also advances if they differ from the selected head's.

**Test.** `TestRecoveryThatAddsRestrictionsChangesTheSettingsPosition`.
