# A file that was deleted while being sealed was reported as a disk fault

**Found by.** `TestRandomOperationsNeverServeOrActivateWrongBytes`, once, on a loaded machine. A model repeated that seed until it had failed 12 more times.

**How it showed.** The release reported `disk operation failed: chmod ...: no such file or directory`, and suspended its writes until the next retry.

**Cause.** The file vanished between the sealer's `stat` and its `chmod`. Only the `stat` treated that as damage.

**Fix.** The sealer repeats the attempt, which finds the file missing and has it repaired.

**Cost and limits.** None.

**Test.** `TestFileDeletedBeforeItsFinalModeIsNoDiskFault`.
