# An origin's restart forgot a consent, and one server stalled

**Found by.** A model, as an independent tester.

**Symptom.** `--allow-eviction` had evicted v1 on the origin, which then restarted. The last server with v1 stayed at `disk is full`, since v1 did not fit on the origin.

**Cause.** The consent was only in memory.

**Fix.** The origin stores its consents in `state/eviction-consents`, within a second and at its exit.

**Cost.** One small file. An eviction by `57610f4`, by an origin that has since lost its disk, or in the second before a crash leaves no consent. The origin cannot tell that from a release that it never had, so one server keeps the last copy until the origin has room, or either has a lower `--retain-releases`.

**Tests.** `TestConsentToAnEvictionOutlastsARestartOfTheOrigin`. A later tester showed the crash with real processes, in 4 of 5 runs. `TestConsentToAnEvictionOutlastsACrashBeforeItIsSaved` is its expected failure, and removes the file instead. Saving before the eviction would close that case, and was not attempted.
