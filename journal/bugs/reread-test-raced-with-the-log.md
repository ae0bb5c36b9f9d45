# The test of an origin's reread raced with the origin's log

**Found by.** A model, in one run of CI with the race detector.

**Symptom.** `TestOriginCountsAsACopyOnlyAfterItsReread` did not find `stored piece is damaged` in the origin's log when `publish` ended. The log that it then printed had the line, dated 13 ms after the commit's record was applied.

**Cause.** The test read the log at once, although a line passes through a queue and a pipe. That this caused the failure is inferred: the output lacks the command's end time, so it does not rule out a copy that was counted too early. Reading the origin's code showed no such path, nor did origins patched to sleep before a reread or before applying a record. That search found [another bug](promotion-counted-unread-copies.md).

**Fix.** A first fix compared the line's time with the command's end. The test now reads no log: it kills the node when the command ends, and requires the intact bytes on its block device. The product is unchanged.
