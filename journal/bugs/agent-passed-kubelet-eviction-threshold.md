# The agent filled a node past the eviction threshold of the kubelet

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** With the flags of the chart, 6.9% of the volume stayed available, although a rollback release could have been evicted.

**Cause.** The default reserve is at most 4 GiB, and the flag took no percentage.

**Fix.** `--reserve-space` takes one, and the chart passes 20% unless `agent.extraArgs` has the flag. No kubelet ran; the tests read the free space and the manifest.

**Cost.** A node needs that much free space beside its releases.

**Tests.** `TestChartKeepsTheNodeAboveTheEvictionThresholdOfTheKubelet`, `TestReserveOfAPercentageRefusesAReleaseThatWouldUseIt`
