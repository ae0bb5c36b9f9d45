# With variants, `--dry-run` missed another origin that lacked space

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** Each of two variants fitted on the second origin, but not both. `nodes_lacking_space` was empty, and after the publication that origin reported a full disk.

**Cause.** Only the origin of the upload was compared with the sum of the variants.

**Fix.** Each variant adds its new pieces to the demand on every other origin.

**Cost.** None.

**Test.** `TestDryRunSumsTheVariantsOnAnotherOrigin`.
