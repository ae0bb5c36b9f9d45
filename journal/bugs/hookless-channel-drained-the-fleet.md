# A channel without a hook drained every server

**Found by.** A model, as an independent tester.

**How it showed.** With `--pre-activation-hook` and `--channel-hook vocabulary=`, one `publish` drained every server for good, and exited with 0. A channel that was also subscribed by name ran `--activation-hook` instead of the hook of its pattern.

**Cause.** `--channel-hook` replaced only the command of one subscription. The drain stayed, and the lookup stopped at the first subscription, with or without a command of its own.

**Fix.** Subscriptions and commands are looked up separately. A channel without a command has no drain, and an agent with a drain but no activation hook refuses to start. A `--channel-hook` no longer subscribes by name.

**Rejected.** By reasoning: dropping the health check of such a channel. It is the only test of a release that the service loads by itself.

**Cost.** An agent that used `--pre-activation-hook` alone needs `--activation-hook true`.

**Tests.** `TestChannelTakesTheCommandOfItsNameOrLongestPattern`, and the refusal in `test/e2e/channel_test.go`.
