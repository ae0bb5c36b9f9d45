# `chown -R` counted as a restore

**Found by.** A model, by reading the detection of restores; another model reproduced it with real processes.

**How it showed.** After a `chown -R` that changed nothing, a fleet restarted without one of its three servers. Every command was refused until `trackers recover`. By reading, the package's scripts change no owner, and systemd does so only if the unit's user changes.

**Cause.** A restore in place was recognized by the times of the ledger's directory, which a `chown` separates too. Nothing else could tell the two apart: the ledger only gains files, so such a restore recreated none.

**Fix.** Each start and each new record replaces an empty file that is named after its own inode and birth time. A restore of any earlier state has to recreate that file, which gives it another inode. The directory's times count only where the file is absent.

**Rejected or failed.** An exemption for directories whose files had all changed let a tester hide a restore behind a `chown`. At first one valid file sufficed, and a tester showed that a restore which deletes nothing leaves one; now each must be valid. On paper: the identity in the file's content costs another sync for each record, and `rsync` skips a file of equal size and second.

**Cost and limits.** Three changes of a directory for each record, which the record's own sync covers. On a file system without birth times, or without a free inode at the last record, a `chown` still counts as a restore.

**Tests.** `TestChownIsNoRestoreAndHidesNone` and `TestInodeFileDetectsARestoreThatDeletesNothing`.
