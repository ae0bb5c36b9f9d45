# Any stopped server kept a restarted origin unready

**Found by.** A model, as an independent tester.

**How it showed.** An origin lacked a retained release that no node held. While any one server was down, `/readyz` failed with `operator credentials are required`.

**Cause.** The origin requested the trackers' snapshot, which node credentials may not read. The test of that wait passed through the same error.

**Fix.** Trackers answer nodes at a new path, with only the names of the servers whose last report has the release.

**Cost and limits.** A tracker of the previous version lists no holder, so until one is upgraded, an origin waits for no silent server.

**Tests.** `TestNewOriginDoesNotWaitForAStoppedServerWithoutTheRelease`. `TestNewOriginWaitsForAServerThatIsLoadingItsManifests` now requires the server's name in the reason.
