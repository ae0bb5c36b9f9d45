# The readiness probe failed during a switch

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** While a healthy agent switched between two intact releases, `/readyz/release` answered 503 `no release is active` 10 times in 150 switches.

**Cause.** `GetActive` read the symlink, and then followed it again to compare the directory. A rename between the two looked like a symlink to a foreign directory.

**Fix.** It reads the symlink once, and examines that target. `CheckActiveComplete` starts again if the symlink has changed before it reports a closed release as incomplete.

**Cost.** None.

**Test.** `TestChannelStaysReadyDuringASwitch`.
