# A streamed release copied what it could clone or link

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** A server that ran during the upload stayed at `disk is full`, although the release fitted when it was opened with its manifest.

**Cause.** A piece that was repeated after its first clone had its location in the release itself, from which nothing was cloned. The sharing threshold was compared with the reuse so far, so the first files were copied.

**Fix.** A repeated piece that another release can supply as a clone is cloned within the release. An unchanged file waits until the threshold is reached, or every hash is known.

**Cost.** Below the threshold, those copies start after the last hash.

**Not done.** Repetitions that no other release has are still copied: a clone for each piece of zeros would fragment the file.

**Tests.** `TestDraftClonesAPieceThatIsRepeatedAfterItsFirstClone`, `TestDraftLinksTheFilesBeforeItsThresholdOnlyIfItReachesThat`
