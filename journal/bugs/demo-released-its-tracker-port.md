# Another process could take the port of the demo's tracker

**Found by.** A model, which read the end-to-end tests for causes of intermittent failures.

**How it showed.** No run is known to have failed. The demo would exit with its tracker's "address already in use".

**Cause.** `demo` listened on an ephemeral port, closed it, and then started a tracker with that address. Until the tracker listened, Linux could assign the port to any other socket.

**Fix.** The demo keeps a socket bound to the port, without listening, as the harness of the end-to-end tests does.

**Cost and limits.** One file descriptor.

**Tests.** `TestTrackerPortStaysBoundUntilTheTrackerListens`.
