# A checkpoint's name or a text pickle counted as a failed download

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** `publish` refused `model-step-500-of-2000.safetensors` for a missing shard, and a protocol 0 `labels.pkl` with the label `billing_error` as an error page.

**Cause.** The pattern for shards accepted any three digits, and that for error pages any short text with the word.

**Fix.** A count of under five digits needs a leading zero or an adjacent shard (`TestUnpaddedTotalCountsShardsIfTwoAreAdjacent`), and such a counter after the word `step`, `epoch` or `iter` numbers no shard. The first version also exempted `rewriter-00001-of-00003`, as a model that tested it showed. Another then showed that `model-100-of-120` required a padded `099` (`TestShardNumbersNeedNoLeadingZeros`). A text pickle is no error page.

**Cost and limits.** It accepted a lone shard such as `-005-of-163`, so [only the words exempt a counter now](incomplete-sources-under-final-names.md).

**Tests.** `TestProgressInANameAndTextPicklesAreNoDefects` failed before the fix.

**Successors of deleted tests.** `TestUnpaddedTotalCountsShards`
