# A torn small file, or one on tmpfs, was signed

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A server activated half of each version of an 8 KiB file whose `write(2)` had stalled. A write through a registered buffer of io_uring tore a closed file on tmpfs.

**Cause.** Files of up to 16 KiB were not probed for writers. On tmpfs, a lease and an inotify watch replaced the second read, and pinned pages need neither a descriptor nor a mapping.

**Fix.** Every local file is probed, and a file on tmpfs is always read twice. The watch is deleted.

**Cost.** One more `open` for each small file, and a second read and hash of a source on tmpfs before the commit.

**Tests.** `TestFileWithAnEarlierWriterIsReadAgain`, `TestFileOnTmpfsWithoutAWriterIsReadTwice`.
