# The test of an origin's reread raced with the origin's log

**Found by.** A model, in one run of CI with the race detector.

**Symptom.** `TestOriginCountsAsACopyOnlyAfterItsReread` did not find `stored piece is damaged` in the origin's log when `publish` ended. The log that it then printed had the line, dated 13 ms after the commit's record was applied.

**Cause.** The test read the log at once, although a line passes through a queue and a pipe. That this caused the failure is inferred: the output lacks the command's end time, so it does not rule out a copy that was counted too early. Reading the origin's code showed no such path.

**Fix.** The test waits for the line, and requires that its time precedes the command's end. It prints both times. The product is unchanged.
