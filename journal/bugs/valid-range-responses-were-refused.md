# Valid responses to a range request were refused

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A pull-through cache that ignores `Range` failed beyond 32 MiB. A short 206 and an unknown size failed at once. A target that had expired into an HTML page was requested for a minute. An absolute redirect lost the password of the URL.

**Cause.** `Content-Range` was compared as text, any 200 counted as the file, only a web server had a fallback, and the password was only in the URL.

**Fix.** The range is parsed, and its remainder requested. A cached target must answer 206, and a 200 must have the size of the file. Any blob falls back to one copy in `TMPDIR`. The password is a header for every request to the same origin, which includes an upgrade to HTTPS.

**Cost.** A registry without ranges needs `TMPDIR` for its large layers.

**Tests.** `TestDownloadFromAnUnusualServer`, `TestLargeLayerOfARegistryWithoutRangesIsCopiedOnce`, `TestCredentialsFollowOnlyTheSameOrigin`.
