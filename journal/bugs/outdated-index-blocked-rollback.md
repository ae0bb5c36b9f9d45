# An outdated index blocked the rollback to an intact release

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** After a power loss on XFS, `holder_count` stayed 0 and `rollback` was refused.

**Cause.** The index is never synced, so a version from the download survived with a valid checksum. A closed release was hashed only if its index was unreadable.

**Fix.** An incomplete index counts as lost if every file has its final mode. The check then hashes the files, and stores the index.

**Cost.** One read of the release after such a power loss.

**Tests.** `TestClosedReleaseWithAnIndexFromItsDownloadIsHeld`
