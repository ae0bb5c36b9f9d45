# A damaged 7-Zip archive panicked `publish`

**Found by.** `FuzzSevenZipArchive`, within a second of getting real archives as seeds.

**Cause.** The PPMd decoder indexes its heap with values from the stream.

**Fix.** The search of a 7-Zip archive recovers from a panic, and refuses the file as undecodable. That has no cost.

**Test.** `TestDamagedPPMdStreamIsRefusedWithoutAPanic`.
