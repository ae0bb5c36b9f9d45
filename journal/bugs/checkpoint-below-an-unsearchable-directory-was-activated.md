# An uncommitted checkpoint below an unsearchable directory was accepted

**Found by.** A model, as an independent tester, by reading.

**How it showed.** In a test, a relative source within such a checkpoint passed the check.

**Cause.** The check went up from the absolute path, which the user could not resolve.

**Fix.** It then goes up from the working directory, as far as the user may.

**Test.** `TestCheckpointBelowADirectoryThatCannotBeSearchedIsFound`.
