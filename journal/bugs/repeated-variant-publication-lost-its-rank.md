# A killed publication with variants could not be repeated beside a later one

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** `publish --variant` was killed during its upload, and another publication started. The same command with untouched files was refused: `its first attempt may have had other files`.

**Cause.** An upload with variants had no version hash, so no two attempts were known to be equal.

**Fix.** The hash covers the listed files of every variant, the base and the deleted paths. It is computed before the first variant is read.

**Cost.** None. A repetition whose files have been copied or touched is still refused beside a later publication, even if their content is equal.

**Test.** `TestAttemptWithVariantsIsEqualOnlyIfItsUnreadVariantsAreUnchanged`.
