# `publish` printed the secret of an `s3://` URL

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** `s3://KEY:SECRET@BUCKET/PREFIX` and `?secret_key=SECRET` appeared on stderr and in the JSON document, and were sent to the store. So did a URL with one slash or a leading space, as a missing directory, and the rest of a URL after a quote in a usage error.

**Cause.** The bucket and the prefix were literal text, which errors quoted. Usage errors were redacted by a pattern for quoted URLs.

**Fix.** These forms are refused without being quoted. A usage error replaces the whole argument by its redacted form.

**Cost.** A prefix with `?` and a later `=` cannot be published by URL.

**Tests.** `TestS3URLWithCredentialsIsRefusedUnprinted`, `TestMalformedURLIsNotPrinted`.
