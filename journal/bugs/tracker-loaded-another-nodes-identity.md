# A running tracker loaded another node's certificate

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** After a server's `identity.pem` was copied into its directory, a tracker presented that certificate, and the server could not be revoked without `--force`.

**Cause.** A reload compared names only in an agent or an origin, which bind a node name.

**Fix.** No process changes from one named node certificate to another name. A change from or to the shared certificate still applies.

**Test.** `TestRunningTrackerIgnoresTheIdentityOfAnotherNode`.

**Cost.** A tracker needs a restart to take another name.
