# A second `remove-channel` forgot an adopted drain

**Found by.** A model, as an independent tester.

**How it showed.** A channel had adopted the drain of a removed one, and was removed too while it awaited its grant. The server stayed drained, and `active` without a warning.

**Cause.** The adopter stored only a pending hook.

**Fix.** It also sets `HasFailedUndrain`, so its removal passes the drain on.

**Test.** `TestAdoptedDrainIsRememberedUntilItsHookSucceeds`.
