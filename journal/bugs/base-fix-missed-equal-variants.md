# A `--base` fix missed its variant if the variants were equal there

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** With `--variant` forgotten, `engines/h100/config.json` was added beside the old `config.json`. As a single file, it replaced that of every variant.

**Cause.** Both were refused only where the variants of the base differed. Equal files may still come from their directories, which no record keeps.

**Fix.** The first is refused whenever a variant has the shorter path. A single file or a selected directory without `--variant` replaces no file of several variants. The files of a variant get the check for a lost directory too. `--delete` lifts these refusals, and an excluded single file is refused.

**Cost.** A common file must be published in a directory. A new common `pooling/config.json` beside `config.json` needs every `--variant`.

**Tests.** `TestBaseRefusesAFileThatMayBelongToOneOfEqualVariants`, `TestExcludedSingleFileIsRefused`.
