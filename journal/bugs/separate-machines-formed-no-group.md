# The lab formed no tracker group on separate machines

**Found by.** A model, in a run of `rackswarm-lab machines` on 11 machines.

**How it showed.** `publish` failed with `fleet-started shows no consent to a new fleet`, so the run measured nothing.

**Cause.** Only the original operator directory lets a first command form the group, and every machine gets a copy.
The test missed it, because all its machines read the original.

**Fix.** The operator's machine runs `trackers init` once the fleet is ready. A first attempt put the flags between `trackers` and `init`, which the command refuses.

**Test.** `TestSeparateMachines` now uses a copy, and fails without the fix. The run on 11 machines then passed.

**Cost.** The time of a run on separate machines no longer includes forming the group, and `--binary` must have `trackers init`.
