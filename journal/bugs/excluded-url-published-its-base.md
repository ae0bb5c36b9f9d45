# An excluded file from a URL published its base

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `publish URL --base v1` with an `--exclude` that matched the only file exited with 0, and activated the files of `v1` under the new name.

**Cause.** Only a local single file was checked after the exclusions.

**Fix.** A remote source whose only entry is an excluded file is refused too.

**Regression.** A second tester found that this refused an S3 prefix with one excluded placeholder. A prefix is a directory, so it is accepted again.

**Second regression.** An artifact or a hub's directory with one excluded file was refused too, since the check counted entries. Each source now says whether it names a file.

**Tests.** `TestArtifactWhoseOnlyFileIsExcludedIsADirectory`, `TestURLOfAnExcludedFileIsRefused`, `TestBucketWhoseOnlyFileIsExcludedIsRefused`, `TestPrefixWhoseOnlyObjectIsExcludedIsADirectory`.
