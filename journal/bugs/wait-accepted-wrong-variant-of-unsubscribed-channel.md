# `wait` accepted another hardware's files in a channel without a subscription

**Found by.** A model that tested variants as a user.

**How it showed.** An agent restarted with other labels and without one of its channels. `wait` then succeeded for that channel, whose symlink named the earlier variant.

**Cause.** Only a subscribed channel's switcher wrote the mark that `wait` reads.

**Fix.** At its start, an agent compares its labels with the activation history of every other symlink.

**Cost.** One file read for each such channel at the start.

**Test.** `TestWaitRefusesTheWrongVariantOfAnUnsubscribedChannel`.
