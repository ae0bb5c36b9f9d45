# A file shared with another channel drains a server twice

**Found by.** A model, as an independent tester.

**How it showed.** With `--sharing-threshold`, a release that shared a file with another channel's active release ran the pre-activation hook twice. A channel's first release also reloaded the model of the other channel.

**Cause.** By reading, `listActiveIndexes` exempts a file from the reread by any channel's active release until the switch names its channel. The switch is then refused, after the drain.

**Fix.** None; this is **open**, and no fix was attempted. The release could learn its channel before it counts as verified.

**Tests.** `TestReleaseThatSharesAFileWithAnotherChannelDrainsOnce` is an expected failure.
