# A copy that a server already ran counted without a reread

**Found by.** A model, as an independent tester.

**How it showed.** A byte of a canary's copy rotted, and `publish` then promoted that release with `copy_count` 2. After the loss of the origin, no intact copy was left.

**Cause.** A server does not reread what it already runs, but the command took every report under its record for one after a reread. By reading, the same held for a cordoned server, and for staging the active content under a new name.

**Fix.** The node reports unread pieces unless it has completed a read since the last command selected the release. The command already asks such holders to reread.

**Rejected.** To decide in the command by the server's active release: it cannot tell a canary from a server that has just reread and switched.

**Cost.** One more read on one server, if no other holder counts first.

**Test.** `TestCopyThatAServerAlreadyRunsCountsOnlyAfterItsReread`.
