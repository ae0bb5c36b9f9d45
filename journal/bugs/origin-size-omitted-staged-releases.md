# The documented size of an origin omitted replaced staged releases

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** An origin with `--retain-releases 3` and room for five releases refused the third staged checkpoint after three activated releases.

**Cause.** An origin retains that many activated releases, and the staged ones among that many last commits, as the table of classes says. Four sentences on sizing counted only the former.

**Fix.** Those sentences now count both. Counting checkpoints against the activated releases would let them displace every rollback target.

**Cost.** An origin of a fleet that replaces staged releases needs room for up to twice `--retain-releases`, and one more. No code has changed, so there is no new test.
