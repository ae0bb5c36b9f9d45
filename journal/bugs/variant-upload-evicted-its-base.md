# The upload of a variant evicted another variant of its base

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** On a full origin, `publish --base v1 --allow-eviction` deleted the second variant of v1 while it uploaded the first, and then failed for lack of its base. No other node held v1.

**Cause.** Each variant is an upload of its own, and the origin pinned only the base of that upload.

**Fix.** An upload also names the bases of the later variants. The origin pins each until that variant's hashes have arrived.

**Cost.** One field in the upload protocol. The fix needs both the origin and the command to be upgraded.

**Test.** `TestUploadOfAVariantEvictsNoOtherVariantOfItsBase`.
