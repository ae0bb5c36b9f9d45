# A complete sparse model whose last tensor is zero is refused

**Found by.** A model, by reading the journal; a unit test then reproduced it.

**How it shows.** `publish` takes the hole at the end of the file for an unfinished write.

**Why no fix exists.** Two histories leave the same bytes and holes. In one, `cp --sparse` copies a model whose last tensor is zero. In the other, a writer sets the size of the file, writes every tensor but the last, and is killed.
The format has no checksum, and neither file has a writer. Accepting the first activates the second, so `publish` refuses both.

**Cost.** Such a model needs `--allow-incomplete`, or a copy with `cp --sparse=never`.

**Test.** `TestSparseModelWhoseLastTensorIsZeroIsAccepted`, an expected failure.
