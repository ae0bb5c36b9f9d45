# `hf://` spent a rate-limited request on each range

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A mock hub that signs a redirect for the requested range refused every cached target. 200 MiB took 53 requests to `/resolve/`, and failed at the quota. Third parties report that binding; no hosted hub was contacted.

**Cause.** The cached target came from a request with `Range`, and concurrent reads each requested their own.

**Fix.** Once a target has been refused, one read at a time resolves a new one without `Range`. A temporary error of the target keeps it while the source makes progress.

**Rejected.** Omitting `Range` from the first request too. A mirror without redirects then starts to send each whole file.

**Cost.** Two requests for each file of such a hub, and one response that is closed unread.

**Tests.** `TestHubThatSignsARangeIsAskedTwiceForAFile`.
