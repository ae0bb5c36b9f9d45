# A new authority left a cordoned server's release unsigned

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The authority was replaced by the manual, while a cordoned server ran an older release. `verify` failed there, and a file that was deleted under `current` was not repaired.

**Cause.** The manual published only the active release again, so no trusted record named the older one.

**Fix.** The manual now stages each such release first. The code is unchanged, since the replaced authority's signatures must not count.

**Cost and limits.** It needs that release's source. `status` shows no active release for that server until its next activation.

**Test.** `TestNewAuthoritySignsTheReleaseOfACordonedServer` follows the manual and runs `verify`. With the added step, the tester's script also saw the repair.
