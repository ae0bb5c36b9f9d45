# The `gap` of a merged fleet claimed a loss

**Found by.** A model, as an independent tester.

**How it showed.** After `trackers recover --merge-strays`, `events` said that the trackers had lost events, although this fleet had lost none.

**Cause.** The merged server reports the time of its former fleet's newest event, which these trackers lack.

**Fix.** The `gap` stays, since the log does lack the rollouts of that server's history. Its text and the manual now name both causes. That corrects a message, and has no test of its own.
