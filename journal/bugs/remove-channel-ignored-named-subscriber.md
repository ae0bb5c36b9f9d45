# `remove-channel` ignored a subscriber that also had a pattern

**Found by.** A model, as an independent tester.

**How it showed.** Servers ran with `--channel 'adapter-core,adapter-*'`. `remove-channel adapter-core` exited with 0, and the origin deleted every release of the channel.

**Cause.** A report did not say why a server follows a channel, and the command took every channel that a pattern matches for one that is not named.

**Fix.** The report marks the channels that only a pattern selects. The membership entry could not serve, since it omits the names that a pattern matches.

**Cost.** An agent of an earlier version sends no mark, so its patterns block `remove-channel` until it is upgraded.

**Test.** `TestRemoveChannelIsRefusedForANameThatAPatternMatchesToo`.
