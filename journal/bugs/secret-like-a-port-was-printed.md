# A secret that starts like a port was printed

**Found by.** A model, as an independent tester.

**How it showed.** A usage error quoted `s3://KEY:12/SECRET@bucket/prefix`.

**Cause.** The redaction took `KEY:12` for a host and a port.

**Fix.** Only `oci`, `http` and `https` URLs may have a port.

With those schemes, such text is also a valid URL without user information. It is still read as one, but printed as `https://...`.

**Cost and limits.** A valid URL with a port and an `@` is printed and recorded that way too. An error of the connection still names the host and the port that it has dialled.

**Tests.** `TestSecretThatStartsLikeAPortIsRedacted`, `TestPasswordThatStartsLikeAPortIsRedactedInAnHTTPSURL`.
