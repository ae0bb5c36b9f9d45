# A server kept a withdrawn release

**Found by.** A model, as an independent tester.

**How it showed.** It did so under a cordon, after missing a rollback and ten releases; during the download of the release after a missed rollback; and with variants after losing `state/`.

**Cause.** The record dropped the last rollback with any later rollout. The assigned release was the newest, even if it was not downloaded. The backup of the history compared the digest of a variant with that of the whole release.

**Fix.** The record [keeps its rollbacks](second-rollback-hid-the-first-from-a-cordoned-server.md). A server follows a missed rollback to a release that it holds, until it has the next. The backup is compared by variant, or by name once the record has dropped the release.

**Cost.** One more reload, and one release in the record.

**Tests.** `TestMissedRollbackOutlastsAnyNumberOfLaterReleases`, `TestMissedRollbackPrecedesTheDownloadOfTheNextRelease`, `TestBackupWithAVariantBelongsToTheFleetThatBindsItsName`.

**A test that raced with the fix.** `TestServerThatMayActivateTheSelectedReleaseSkipsAReplacedRollback` failed once under load: its server was granted the rollback before it had downloaded v3, which is now right. The test stops the tracker until v3 is sealed, and requires the same hooks.
