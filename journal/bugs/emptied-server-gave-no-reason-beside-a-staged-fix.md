# An emptied server gave no reason beside a staged fix

**Found by.** A model, as an independent tester.

**How it showed.** A channel's first release had halted, and a fix was staged. A failed server that returned with an empty disk ran nothing, and `status` showed `staged` without a reason.

**Cause.** `status` describes the staged release, and took from the active one only a halt, or a failure in the server's own report. The emptied server reports none, and the controller's entry blocks it before the halt does.

**Fix.** `status` also shows the failure that only the controller remembers.

**Tests.** `TestEmptiedServerExplainsAHaltBesideAStagedFix`.
