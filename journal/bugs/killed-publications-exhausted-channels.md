# Killed publications exhausted the channels

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** After killed first publications in 63 channels, `status` listed one channel, and a second was refused for exceeding the limit of 64.

**Cause.** A lapsed publication stays in the record for its rank, and so does its channel.

**Fix.** A reservation that exceeds the limit removes a channel that has only lapsed publications.

**Cost.** Those are superseded, so their repetitions need new names.

**Test.** `TestChannelsOfAbandonedPublicationsYieldAtTheLimit`.
