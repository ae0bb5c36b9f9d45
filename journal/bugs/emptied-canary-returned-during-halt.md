# An emptied canary went back while its next release was halted

**Found by.** A model, as a tester, with real processes.

**Symptom.** A canary ran v2, and its step to v3 had halted. It lost its disk, and activated the active v1.

**Cause.** The fallback for a blocked release ignored the earlier canary releases.

**Fix.** A server without a release first takes its earlier canary release, unless that is blocked too, or no node holds it.

**Cost.** It waits while a possible holder is down.

**Tests.** `TestEmptiedCanaryKeepsItsEarlierReleaseDuringAHalt`.
