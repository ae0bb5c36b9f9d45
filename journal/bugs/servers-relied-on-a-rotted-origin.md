# Servers evicted the last intact copies beside a rotted one on the origin

**Found by.** A model, reviewing [the confirmation of evictions](servers-evicted-last-copies.md).

**How it showed.** One bit of v1 rotted on the origin. Both full servers then evicted v1 for v3, and `rollback v1` was refused for good.

**Cause.** A server took the origin's report of a complete copy as its confirmation, without a reread.

**Fix.** The origin rereads the release first. It skips the pieces that it has read since the request, so concurrent servers share one read. A damaged copy is withdrawn and refilled from the server that then keeps the last one. The request takes no lease, which would keep the release on the origin beyond its `--retain-releases`. A server that needs no confirmation asks for none.

**Cost.** A download that must evict a retained release starts after one read of that on an origin. Servers that ask later cause further reads. A release that the pending switch expires costs none.

**Tests.** `TestServersDoNotEvictTheLastIntactCopiesBesideARottedOneOnTheOrigin` and `TestEvictionReliesOnNoOriginWhoseCopyIsDamaged` fail without the fix.
