# A reopened delta base crashed the agent

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** Every peer that served a delta panicked once its streamed base was staged again, published to a second channel or rolled back to.

**Cause.** A streamed release with a repeated piece numbers its pieces like its draft until it is closed, and like its manifest afterwards. A reader passed its own index to whichever was open.

**Fix.** The reader requests an extent, which both number alike, and compares the hash. The encoder also checks the size of each base piece. The reader of the piece store translates through extents already.

**Cost.** None.

**Tests.** `TestReaderReturnsItsOwnPiecesAfterTheReleaseIsReopened`, `TestExtentWithAnotherHashIsNotReturned`, `TestBasePieceOfAnotherSizeIsAnError`
