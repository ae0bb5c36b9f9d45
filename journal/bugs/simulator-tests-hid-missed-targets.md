# Simulator and lab tests hid missed targets

**Found by.** A model, reading the history of the tests.

**How it showed.** An expected failure rose from 7 to 9 floors without failing anything. Other limits had been fitted to results, or ran only a seed that passed.

**Fix.** Every expected failure of the simulator has a bound, and each seed has its own. The tests of bypasses, late servers and generated targets compare with the real targets, as expected failures where they miss them.
The site of 32 racks runs at both piece scales again. Stalled agents, which had exceeded their limit for one seed in eight, now meet it for 24 seeds, all of which run. The site that triples runs three seeds, of which one takes 1.42 floors.
Two scenarios now match racks from `r10`.

**What stays.** The lab's check of resumed downloads keeps its slack, since it counts bytes at a port, with handshakes and endgame duplicates. `TestResumeCheckDetectsARepeatedDownload` shows that it can fail.
The target of 10,000 servers is too slow for the suite. `TestTargetOfManySitesMeetsItsLimits` runs its smaller form.
