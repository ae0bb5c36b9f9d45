# A late body from a server without ranges was never read

**Found by.** A model, as an independent tester.

**How it showed.** A server sent its headers at once, and its body after 23 s. Eight equal attempts ended at `--timeout`.

**Cause.** The copy permitted a constant pause of 20 s.

**Fix.** Each stall doubles that.

**Tests.** `TestLateBodyWithoutRangesIsCopied`.
