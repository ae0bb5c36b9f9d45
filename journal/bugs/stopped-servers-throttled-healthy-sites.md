# Stopped servers throttled healthy sites under a cap

**Found by.** A model, as an independent tester. No release had the bug.

**How it showed.** The 7 servers in the origin's rack were stopped, and the origin restarted. Another site then received 2.5 Mbit/s under a cap of 20, and `status` gave no reason.

**Cause.** A scheduler left the share of its silent servers unused, in case they [followed another scheduler](partitioned-rack-doubled-its-cap.md). That also applied to the egress of the origin's rack, and a new scheduler knew of no earlier exit.

**Fix.** The shares are reverted: a scheduler uses the whole cap.

**Cost.** A partitioned rack can reach twice its cap again.

**Test.** `TestCappedLinksAreFullAfterServersAndTheirSchedulerExit` measured 0.25 to 0.40 times the cap before the fix.
