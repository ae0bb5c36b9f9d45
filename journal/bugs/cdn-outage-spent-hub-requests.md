# An outage of a hub's CDN spent its rate-limited requests

**Found by.** A tester, which is a model.

**How it showed.** With 503 from the CDN for 45 s, one file cost 2,494 requests to the hub.

**Cause.** After 10 s without progress, each failure discarded the signed URL. Every parallel read then asked the hub twice a second.

**Fix.** A temporary failure keeps the URL. One read in 10 s asks for another, which replaces it only if it works. The same outage costs 5 requests.
The first version discarded every error of that request, and a second tester showed that `publish` then ignored the hub's `Retry-After`.
A file that is first requested during the outage has no URL to keep, and still asks at each retry.

**Test.** `TestOutageOfARedirectTargetCostsOneRequestInEachBodyTimeout`.

**Cost.** A hub's change to another CDN is followed up to 10 s later.
