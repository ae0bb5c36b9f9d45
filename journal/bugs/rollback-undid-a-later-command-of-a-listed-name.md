# A rollback undid a later command under the name of an earlier publication

**Found by.** A model, as an independent tester of [an earlier fix](earlier-upload-refused-a-rollback.md), which had caused it.

**How it showed.** `publish --stage v3` was uploading when `rollback v1` began its reread. It committed, and `activate v3` exited with 0. The rollback then replaced v3. So it did after `publish` of a fix under the name of a killed publication.

**Cause.** The command recognized the publications that it supersedes by their release name.

**Fix.** It compares the position at which the last selecting command began.

**Cost and limits.** That first made a repeated `publish` count as a later command, as the next tester showed. A repetition now keeps its rank if the earlier upload is known to have its files. After a streamed upload that may be unknown, and the rollback is then refused and must be repeated. So it is after a repeated `deploy SOURCE`: a third tester showed that the record does not distinguish that from the promotion of a staged release, which the rollback had undone.

**Tests.** `TestRollbackYieldsToALaterCommandUnderTheNameOfAnEarlierPublication` failed before the fix. `TestRollbackSupersedesTheRepetitionOfAnEarlierPublication` covers the repetition.
