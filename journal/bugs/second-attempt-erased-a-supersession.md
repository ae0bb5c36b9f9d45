# A second attempt erased the supersession of the first

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `publish v2` was killed. The fix v3 committed while a job with other files under the name v2 was uploading. That job was cancelled, and the repetition of the first command replaced the fix.

**Cause.** A commit did not mark a name as superseded while a later publication of that name ran, since the mark would have ended that one too.

**Fix.** It always marks the name. A publication that is still listed, and whose name was unused at its reservation, disregards the mark.

**Cost.** If that later job is interrupted, its repetition needs a new name.

**Test.** `TestAttemptStaysSupersededBesideALaterOneWithOtherFiles`.
