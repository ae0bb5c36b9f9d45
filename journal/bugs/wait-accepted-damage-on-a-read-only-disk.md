# `wait` accepted known damage on a read-only disk

**Found by.** A model, as an independent tester.

**How it showed.** The probe answered 503, and `wait` exited with 0.

**Cause.** The agent reported damage by creating a file.

**Fix.** It also holds a lock on one byte of `format` for that channel, which `wait` tests.

**Cost and limits.** The lock ends with the agent's process.

**Tests.** `TestReaderSeesAnIncompleteReleaseWithoutItsMark`.
