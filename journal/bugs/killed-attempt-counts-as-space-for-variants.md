# A killed attempt counted twice as space for variants

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** A `publish` with variants was killed, and repeated under the same name with `--allow-eviction` and files that could never fit. The second variant evicted two last copies, and the third was refused.

**Cause.** `checkVariantSpace` added the size of the earlier upload with that name to the origin's available space. The new reservation replaces that upload in `Channel.ListUploads`, so the origin already counted its pieces as cache.

**Fix.** The addition is deleted. The command also measures the origin again after it has hashed the variants.

**Cost.** An origin counts the finished variants of the earlier attempt as used until it has applied the new reservation, and for up to 30 s if that attempt's connection is silent but open.
A repetition with the same files is unaffected, since each later variant counts the earlier ones as uploaded. One with other files can be refused in that time, without an eviction, and must be repeated.

**Tests.** `TestEarlierAttemptThatOccupiesNoSpaceAddsNoneForVariants`.
