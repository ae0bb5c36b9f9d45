# A publication with variants reported healthy servers as failed

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Until its own variant began to upload, a server was `failed`, with the advice to cordon it.

**Cause.** An upload lists only its variants so far, and the status took those for all.

**Fix.** A server without a variant in an upload waits for the publisher.

**Cost and limits.** A wrong label shows only once the release is committed.

**Tests.** `TestServerWhoseVariantIsNotUploadedYetHasNotFailed`.
