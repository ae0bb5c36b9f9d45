# An origin's restart forgot a consent, and one server stalled

**Found by.** A model, as an independent tester.

**Symptom.** `--allow-eviction` had evicted v1 on the origin, which then restarted. The last server with v1 stayed at `disk is full`, since v1 did not fit on the origin.

**Cause.** The consent was only in memory. The first fix saved it within a second, and a later tester crashed the origin in that second, in 4 of 5 runs.

**Fix.** The origin stores each consent in `state/eviction-consents` before it deletes the release, also one that it learns from another origin. It ends no consent while that deletion runs; a crash between the two leaves a complete release, which ends the consent.

**Cost.** One small file, and a sync before each such eviction. If that write fails, as when another program has used the reserve, the origin evicts anyway, since the file may need that space, and saves again at once.

**Open.** An eviction by `57610f4`, or by an origin that has since lost its disk, leaves no consent. The origin cannot tell that from a release that it never had, so one server keeps the last copy until the origin has room, or either has a lower `--retain-releases`.
The consent could be part of the commit. That was not built: a publisher of `57610f4` drops a new field of another channel, and its record is then refused.

**Tests.** `TestConsentToAnEvictionOutlastsARestartOfTheOrigin`, `TestConsentToAnEvictionOutlastsACrashBeforeItIsSaved`, `TestConsentIsReportedBeforeItsEviction`; expected failure: `TestConsentToAnEvictionOutlastsTheDiskOfTheOrigin`.
