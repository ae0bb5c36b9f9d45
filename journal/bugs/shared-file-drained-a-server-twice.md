# A file shared with another channel drained a server twice

**Found by.** A model, as an independent tester.

**How it showed.** With `--sharing-threshold`, a release that shared a file with another channel's active release ran the pre-activation hook twice. A channel's first release also reloaded the model of the other channel.

**Cause.** Any channel's active release exempted a file from the reread until the switch named its channel. The switch was then refused, after the drain.

**Fix.** A channel names itself before it takes a release for verified, which ends the exemptions of other channels. A release to which two channels switch is exempt only by a release that both run.

**Cost.** None: the reread precedes the drain instead of following it.

**Tests.** `TestReleaseThatSharesAFileWithAnotherChannelDrainsOnce`, `TestPreparedSwitchOfAnotherChannelIsNotRefused`.
