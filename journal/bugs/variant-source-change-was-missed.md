# A publication with variants missed a change of its source

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** A file of the first variant changed during the upload of the second, and `publish` exited with 0. A common file had two versions in one release.

**Cause.** Each variant checked the source at the end of its own upload.

**Fix.** All variants check it after the last upload, also in a dry run. Without variants, an upload that is repeated after a failure repeats the check.

**Cost.** A change of the first variant is reported only after the last upload.

**Tests.** `TestChangeBetweenTwoVariantsFailsThePublication`.
