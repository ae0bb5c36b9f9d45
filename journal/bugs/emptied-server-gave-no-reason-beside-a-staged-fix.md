# An emptied server gives no reason beside a staged fix

**Found by.** A model, as an independent tester.

**How it showed.** A channel's first release had halted, and a fix was staged. A failed server that returned with an empty disk ran nothing, and `status` showed `staged` without a reason.

**Cause.** Not established. `status` probably describes the staged release instead of the active one.

**Fix.** None; this is **open**, and no fix was attempted.

**Tests.** `TestEmptiedServerExplainsAHaltBesideAStagedFix` is an expected failure.
