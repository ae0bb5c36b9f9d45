# A failed write to stdout failed a committed command

**Found by.** A model, as a tester, with real processes.

**How it showed.** With stdout on a closed pipe or a full disk, `publish --wait` exited with 1 just after its commit. It waited for neither the servers nor the copies, and the release went to the fleet.

**Cause.** The error of printing a result was returned as the command's error.

**Fix.** A command that changes something warns on stderr, and continues. Its exit code describes the change. A command whose only effect is its output, such as `status` or `publish --dry-run`, still fails.

**Cost.** None, since [a missing JSON document fails the command](exit-code-zero-without-json-document.md).

**Test.** `TestFailedOutputDoesNotFailACommittedCommand` failed before the fix.
