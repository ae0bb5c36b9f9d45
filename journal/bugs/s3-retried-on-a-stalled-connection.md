# `publish s3://` retried on a stalled connection

**Found by.** A model, as an independent tester, with real processes and HAProxy.

**How it showed.** The established connections to a store that offers HTTP/2 stopped passing data. New ones worked, but `publish` opened none, and timed out.

**Cause.** Only the other sources were restricted to HTTP/1.1. In HTTP/2 a timeout resets one stream, so each retry returned to the same connection.

**Fix.** Every source, and the credential providers of S3, use HTTP/1.1.

**Related.** With HTTP/1.1, each retry of any source took another idle connection that had stalled too. Those now close after 5 s, before any request times out.

**Cost.** One TLS handshake for each parallel request to such a store. One that offers only HTTP/2 is unreachable. A read after 5 s without one needs a new connection.

**Tests.** `TestRequestsShareNoHTTP2Connection`, `TestRetryAfterATimeoutUsesNoConnectionThatWasIdleBeforeIt`.
