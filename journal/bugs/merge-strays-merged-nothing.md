# `--merge-strays` exited with 0 and merged nothing

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The other fleet had rotated its key. `trackers recover --merge-strays`, with the trackers of both, printed `needs no recovery`.

**Cause.** That fleet's tracker refused the replaced key, and a recovery omits every tracker that gives no answer.

**Fix.** The merge is refused if a listed tracker that is in no known group refuses the credentials, or is down while only one history is known.

**Cost.** A repeated merge must omit the trackers that are gone.

**Tests.** `TestMergeIsRefusedIfTheOtherFleetHasRotatedItsKey`.
