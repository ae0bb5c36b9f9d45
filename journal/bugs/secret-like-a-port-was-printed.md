# A secret that starts like a port was printed

**Found by.** A model, as an independent tester.

**How it showed.** A usage error quoted `s3://KEY:12/SECRET@bucket/prefix`.

**Cause.** The redaction took `KEY:12` for a host and a port.

**Fix.** Only `oci`, `http` and `https` URLs may have a port.

**Cost and limits.** With those schemes, such text is a valid URL without user information, and is still quoted.

**Test.** `TestSecretThatStartsLikeAPortIsRedacted`.

**Expected failure.** `TestPasswordThatStartsLikeAPortIsRedactedInAnHTTPSURL`.
