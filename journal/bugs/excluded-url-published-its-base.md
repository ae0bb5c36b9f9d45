# An excluded file from a URL published its base

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `publish URL --base v1` with an `--exclude` that matched the only file exited with 0, and activated the files of `v1` under the new name.

**Cause.** Only a local single file was checked after the exclusions.

**Fix.** A remote source whose only entry is an excluded file is refused too.

**Regression.** A second tester found that this refused an S3 prefix with one excluded placeholder. A prefix is a directory, so it is accepted again.

**Open.** An artifact with one excluded layer is still refused, and by reading so is a hub's repository or directory with one excluded file: every `snapshot` is a `Selection`, whether or not it names a file. No fix was attempted, and the check stays, since it prevents a wrong release. `TestArtifactWhoseOnlyFileIsExcludedIsADirectory` is an expected failure.

**Cost.** That refusal.

**Tests.** `TestBucketWhoseOnlyFileIsExcludedIsRefused`, `TestPrefixWhoseOnlyObjectIsExcludedIsADirectory`.
