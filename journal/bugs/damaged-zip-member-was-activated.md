# A damaged member of a ZIP file was activated

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A PyTorch file with a flipped byte in a tensor, and a ZIP file of 20 kB with a damaged member, were published.

**Cause.** Only the deflated members of archives above 64 KiB were compared with their checksums.

**Fix.** The CRC of each stored member is summed from the blocks that are hashed anyway, also within a tar archive. A small archive is also searched through its directory.

**Cost.** A CRC-32 of such files, without another read. The damage is found during the upload, which is then withdrawn.

**Tests.** `TestStoredZipMemberIsComparedWithItsChecksum`, `TestSmallZipArchiveIsComparedWithItsChecksums`.
