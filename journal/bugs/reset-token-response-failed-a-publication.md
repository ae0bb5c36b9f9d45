# A reset within a registry's token response failed a publication

**Found by.** A tester, which is a model, among 680 single faults of the sources. `57610f4` has it too.

**How it showed.** `publish oci://` exited with 1 at once after a TCP reset within a token, or within a manifest without `Docker-Content-Digest`. A FIN at the same byte was retried.

**Cause.** oras-go reads those bodies itself, and the transport classified only the errors before the headers.

**Fix.** The transport marks the network errors of every body as temporary.

**Test.** `TestResetWithinATokenResponseIsRepeated`.

**Cost.** None.
