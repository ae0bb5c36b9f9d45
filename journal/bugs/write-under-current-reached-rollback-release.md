# A write under `current` destroyed the rollback release

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** One overwritten byte left no intact copy of the previous release. After a truncation on a full disk, the rollback never ended.

**Cause.** On ext4, unchanged files were hard links: by default from 512 MiB on, and at any size under `--skip-rehash`.

**Fix.** Links need a `--sharing-threshold`, also under `--skip-rehash`, which consents to omit a read and not to this risk. An agent without the flag replaces existing links with verified copies in the background. The active release keeps the inode, since its service may have the file open.

**Cost.** On ext4, each retained release takes its whole size, and a fix one copy. For 1.2 GB, a fix took 2.7 to 4.4 s instead of 2.1 to 3.8 s, and under `--skip-rehash` 1.9 s instead of 0.4 s (measured on a busy machine).

**Not done.** Copying before the agent starts would keep it from serving for minutes, and a write could precede the start anyway. The copy evicts nothing, so links remain on a full disk.

**Tests.** `TestWriteToTheActiveFileSparesAnUnsharedRelease`, `TestPolicyAloneAllowsNoHardLinks`, `TestLinksRemainUntilTheirCopiesFit`, `TestAgentWithoutASharingThresholdSeparatesLinkedReleases`
