# Evictions relied on a server or an origin whose disk had failed

**Found by.** A model, as an independent tester, in two scripts.

**How it showed.** Full servers evicted the last intact copies of a rollback release that an origin had yet to refill. In one script, the pin had moved to a server with a failed device or a rotted byte. In the other, an origin with a failed device kept its replacement from pinning anything.

**Cause.** A node with an unusable disk still listed its releases as complete, and the choice of pins took that as a copy.

**Fix.** [The evicting server asks for a confirmation](servers-evicted-last-copies.md), which replaced the pins. A node with an unusable disk reports every copy as at risk, and any other rereads its copy first. Both scripts pass.

**Cost.** That of the confirmation.

**Tests.** `TestEvictionReliesOnNoNodeWhoseDiskIsUnusable`, `TestEvictionReliesOnNoCopyThatIsDamagedMarkedOrSilent`, `TestOneServerKeepsTheLastCopyWhileTheDiskOfTheOriginHasFailed`.
