# A streamed promotion sent more than `publish` reported

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A source of over 256 MiB was published again in another channel. Servers received up to 30% more than `publish` reported.

**Cause.** The source was announced as a draft, and its commit took the ID of the known release. Servers repeated what they had begun under the draft's ID.

**Fix.** A source of any size gets no draft while the origin has all its pieces so far, and it has the size of a recent release of another channel that its own lacks.

**Cost and limits.** Servers start a promotion once its source is hashed. A new release of exactly such a size is announced at its first new piece. The ID still changes if the origin lacks the pieces, or if a large source is published again in its own channel. The report of every publication omits a fixed overhead: 146 kB for 283 MB, which is 6% of a delta of 2.3 MB (measured).

**Tests.** `TestStreamedPromotionSendsNoMoreThanAFirstPublication`
