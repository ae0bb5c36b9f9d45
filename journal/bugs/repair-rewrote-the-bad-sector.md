# A piece was repaired into the same bad sector for ever

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** On ext4, a sector that accepted writes and stayed unreadable was rewritten every 10 s, and later releases linked to the file and never activated.

**Cause.** A repair overwrites in place, and the file system keeps the block.

**Fix.** If an extent is found damaged again before its file was sealed, the repair continues in a copy, which replaces the file once it is verified.

**Cost.** One copy of the file. Without space for it, the repair stays in place.

**Not done.** Punching a hole would need no space, but ext4 may allocate the same block again.

**Tests.** `TestPieceThatStaysDamagedAfterItsRepairMovesToAnotherInode`
