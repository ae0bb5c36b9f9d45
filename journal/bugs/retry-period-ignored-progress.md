# The retry period of a remote source ignored its progress

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A server that allows two connections failed the publication while data arrived. A download that broke off after 65 s was not repeated. A proxy that needed 100 s to fill its cache failed despite `--timeout 5m`.

**Cause.** Each request had its own minute, which began with its first attempt. A missing response counted as an outage.

**Fix.** The minute begins with the first failure, and again with any data of the source. A missing response is awaited until `--timeout`, or for 2 minutes, and the wait for each attempt doubles. A retry restarts the stall timeout of its read.

**Cost.** A source that trickles data never fails without `--timeout`.

**Tests.** `TestRetryPeriod`.
