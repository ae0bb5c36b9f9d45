# `status` showed two releases under one name

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** Both sides of a fork published other files as v2. After the recovery, a cordoned server still ran the rejected one, and `status` said `v2 on 6`.

**Cause.** The recovery renames the rejected release to `v2~DIGEST`, but a server reports the name that it has activated.

**Fix.** The status shows the qualified name if a recent release has it, and the server's digest.

**Cost and limits.** The old name returns once the release is no longer among the record's recent ones. The agent's own metric keeps it.

**Test.** `TestServerShowsTheNameThatARecoveryGaveItsRelease`.
