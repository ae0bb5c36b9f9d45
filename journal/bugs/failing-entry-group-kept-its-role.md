# An entry group that reached no other site kept its role

**Found by.** A model, tracing a failure of `TestEntryGroupThatCannotReachOtherSitesIsReplaced` after an unrelated change.

**How it showed.** The site lived on direct imports, and took 1.37 to 2.01 floors in four seeds (simulated). The role passed on after 27 s, or never.

**Cause.** The timeout of the role allows for the time that a cap delays the next piece. Every lease moved that time, also one that failed and also without a cap.

**Fix.** The allowance applies only under a cap, and only until a lease from another site fails. Three seeds take 1.23 to 1.25 floors.

**What failed.** Requiring only a cap left capped sites at 3.1 floors. They now take 1.27 to 1.34.

**Cost.** After one failed lease, a capped site may change its entry group although only the cap delayed it. That was not measured.

**Tests.** That test, and `TestEntryGroupIsReplacedUnderACap`.
