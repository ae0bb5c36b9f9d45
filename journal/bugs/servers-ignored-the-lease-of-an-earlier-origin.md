# Servers evicted the last copies that an origin of `57610f4` had leased

**Found by.** A model, as an independent tester.

**Symptom.** An origin of `57610f4` lost its disk, and leased v1 for its refill. Upgraded servers with room for two releases all evicted v1 for v3.

**Cause.** Once every origin had answered, `needsLastCopy` relied on their `is_needed` and ignored the local lease. That origin never sets the field.

**Fix.** A local lease counts whenever an origin retains the release.

**Cost.** The lease of an origin that has restarted may keep a last copy until it lapses, for up to 3 minutes.

**Test.** `TestLeaseKeepsTheLastCopyForAnOriginThatSetsNoIsNeeded`.
