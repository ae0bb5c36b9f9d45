# Pages disagreed about the size of a release with variants

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** With variants of 30 and 10 MB, the overview said 40 MB and the report 21 MB. A rack that had imported its variant once showed different copies on each, and neither was 1. The rack with the larger variant was `slowest` and `behind the median server` at the highest rate.

**Cause.** The overview divided by the sum of the variants, and the report by their mean. Neither said so. Racks and servers were compared by their shares.

**Fix.** One copy on a link is the sum of the variants that its rack or receiving site needs, in `status`, the overview and the report. Each size says what it covers. A lag compares verified bytes.

**Cost.** `copies` changes for releases with variants.

**Tests.** `TestCopyOnALinkIsTheVariantsThatAreNeededBehindIt`, `TestRackWithTheLargerVariantIsNotTheSlowest`
