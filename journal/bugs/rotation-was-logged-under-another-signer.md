# `rotate-key` was logged under the previous signer

**Found by.** A model, as an independent tester.

**How it showed.** After a publisher's command, `rotate-key` added a `confirm` that was signed by that publisher's name.

**Cause.** The temporary key for the record before the rotation copied the identity of the newest record's signer, for its generation.

**Fix.** It takes the name of the rotating operator, and only the generation from that record. So does the key that forms a first-version fleet's group.

**Cost.** None.

**Test.** `TestRotationIsNotLoggedUnderThePreviousSigner`.
