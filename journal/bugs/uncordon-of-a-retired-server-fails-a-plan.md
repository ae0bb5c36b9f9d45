# The uncordon of a retired server fails a plan (open)

**Found by.** A model, as an independent tester, with real processes.

**How it shows.** During a bake, a server is cordoned, powered off and removed. Its `uncordon` rolls the good plan back.

**Cause.** The controller records the silence also under a cordon, which only hides it.

**Fix.** None was attempted. The entry has to store that its silence began under the cordon, since an earlier crash must still count.

**Test.** The expected failure `TestUncordonOfARetiredServerFailsNoPlan`.
