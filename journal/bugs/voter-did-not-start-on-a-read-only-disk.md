# A voter did not start on a read-only disk

**Found by.** A model, with a script that the released version passes.

**How it showed.** A server whose file system had become read-only exited at its start, and so served none of its releases.

**Cause.** It had been a voter, and opened its log for writing.

**Fix.** A member loads the log read-only, and opens it again for its first write. If that fails, it is a member with a disk error, as if the disk had failed later. A log that cannot be read for `EIO` counts as damaged.

**Test.** `TestVoterStartsOnAReadOnlyDisk`.
