# Two membership entries of one generation never converged

**Found by.** A model, by reading the code.

**How it showed.** In a unit test, one tracker marked a server as departed while another registered new channels for it. Each kept its own entry.

**Cause.** The hash omits those fields, and both trackers wrote the same generation.

**Fix.** The low 24 bits of a generation depend on the omitted fields. The hash is unchanged, so earlier versions compute the same digests.

**Rejected or failed.** A tie-break alone does nothing, since tables with equal digests are never exchanged.

**Cost and limits.** Three bytes in each entry.

**Tests.** `TestConcurrentChangesOfOneEntryConverge`.
