# A running tracker loaded another node's certificate

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** After a server's `identity.pem` was copied into its directory, a tracker presented that certificate, and the server could not be revoked without `--force`.

**Cause.** A reload compared names only in an agent or an origin, which bind a node name.

**Fix.** A process that has started with a named node certificate takes no other name. The first fix kept the first name that it had loaded, and a second tester showed that a mistaken first copy could then not be corrected.
A tracker that has started with the shared certificate has no name to compare, and accepts any until its restart.

**Test.** `TestRunningTrackerIgnoresTheIdentityOfAnotherNode`.

**Cost.** A tracker needs a restart to take another name.
