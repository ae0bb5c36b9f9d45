# An early copy of the operator's directory formed a second fleet

**Found by.** A model, as an independent tester.

**How it showed.** A site was rebuilt while the old servers were cut off. CI, with a copy from before the first command, published with exit code 0 on a new history.

**Cause.** An unused copy was consent once any server had registered.

**Fix.** Only the original, an empty marker, or one that lists another group is.

**Cost and limits.** A copy needs `trackers init` to form a fleet.

**Tests.** `TestBackupFromBeforeTheFirstCommandStartsNoHistoryWithAnEmptiedServer`.
