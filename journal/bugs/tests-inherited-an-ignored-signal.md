# A test's child inherited an ignored SIGHUP

**Found by.** A model, which ran the suite under `nohup`.

**How it showed.** `TestSignalWithdrawsTheUpload` always failed there.

**Cause.** An ignored signal stays ignored across `exec`, and `publish` rightly keeps it so. The test was wrong.

**Fix.** If the test process starts with SIGHUP or SIGINT ignored, it installs a handler, so that its children start with the default.

**Test.** That test, started from a shell after `trap '' HUP`.
