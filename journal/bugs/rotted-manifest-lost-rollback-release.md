# A rotted manifest lost an intact rollback release

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** The server found the damage and stopped counting as a holder. After the loss of the origin, `rollback` was refused although every file was intact.

**Cause.** A server had one copy of each manifest, and repaired it only while the release was open.

**Fix.** It stores a second copy in `indexes/`. Loading falls back to it, and the check of the closed releases restores either from the other.

**Cost.** The size of the manifest for each release, written by the scrub and not during a download. The check reads both.

**Not done.** Fetching it from a holder would fail when no other holder is reachable, which is when the copy matters. If both copies are lost, a rollback still fetches the manifest.

**Tests.** `TestEitherCopyOfAManifestRestoresTheOther`, `TestScrubSavesTheSecondCopyOfAnOpenManifest`
