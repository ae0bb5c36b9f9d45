# Servers kept discarded files that had the name of a withheld release

**Found by.** A model, as an independent tester.

**How it showed.** Both sides published other files as v2. While the selected v2 was halted, servers stayed on the discarded one.

**Cause.** A server stops at a blocked release that has the name of its own, and knew its own as v2.

**Fix.** It compares the name that the record has for its position, which is `v2~DIGEST`.

**Cost and limits.** The discarded release must be among the channel's 8 recent ones.

**Tests.** `TestServerLeavesDiscardedFilesWithTheNameOfAWithheldRelease`
