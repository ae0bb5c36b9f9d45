# Servers kept a discarded release if the later history was selected

**Found by.** A model, as an independent tester.

**How it showed.** The selected side's plan was halted, and the other side's servers stayed on their discarded release.

**Cause.** Nothing was moved if the active release was above the discarded activations, although the fallback was below them.

**Fix.** The recovery then moves only the fallback, to a position just below the active release.

**Cost and limits.** None known. No server repeats the active release.

**Tests.** `TestRecoveryMovesOnlyTheFallbackOfALaterHistory`
