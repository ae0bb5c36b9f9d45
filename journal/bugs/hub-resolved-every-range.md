# `hf://` spent a rate-limited request on each range

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A mock hub that signs a redirect for the requested range refused every cached target. 200 MiB took 53 requests to `/resolve/`, and failed at the quota. Third parties report that binding; no hosted hub was contacted.

**Cause.** The cached target came from a request with `Range`, and concurrent reads each requested their own.

**Fix.** One read at a time resolves a target without `Range`. A temporary error of the target keeps it while the source makes progress.

**Cost.** One response for each redirected file is closed unread.

**Tests.** `TestHubFileIsResolvedOnceWithoutARange`.
