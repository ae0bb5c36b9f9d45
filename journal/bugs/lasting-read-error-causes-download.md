# A lasting read error causes a download (open)

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** After 61 s of `EIO` on one intact file, the server downloaded it again.

**Cause.** An `EIO` counts as a bad sector after 10 s, or 60 s for a whole large file, if the rest of the device works.

**Fix.** None exists. Take one run in which the error ends after any given time, and one in which it never ends. Until then the agent has the same inputs in both. It must download in the second, or never activate the release, so it downloads in the first. The bytes stay on the disk, and are read again every 5 s, so the download stops if the error ends.

**Cost.** One download of the unreadable pieces.

**Not done.** A longer timeout would pass the reproduction, and delay every real repair and rollback by as much.

**Tests.** The expected failure `TestReadErrorThatOutlastsItsTimeoutCausesNoDownload`
