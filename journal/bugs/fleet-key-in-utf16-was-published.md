# The fleet's key passed in UTF-16, nested base64 and padded gzip

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Dry runs accepted the key in UTF-16, in base64 of base64, and in a gzip member that follows a padding of zeros.

**Cause.** The search had markers only for ASCII and one level of base64, and its gzip reader ended at the padding.

**Fix.** The constant prefix of a key has markers in both encodings, and the reader skips zeros.

**Cost and limits.** The new markers alone slowed the search from about 6 to 2 GB/s, so a word is now compared exactly before its surroundings. `BenchmarkScanner` then measured 9 GB/s. Other private keys are not sought in these encodings.

**Tests.** `TestFleetKeyIsFoundInUTF16NestedBase64AndPaddedGzip` failed before the fix.
