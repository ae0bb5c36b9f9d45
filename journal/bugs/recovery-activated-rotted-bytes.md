# A recovery activated rotted bytes

**Found by.** A model, as an independent tester.

**How it showed.** A recovery returned a server to its rollback copy, in which one byte had rotted. The hook read that byte.

**Cause.** A moved release keeps its `selected_position`, so the verification of the original `publish` sufficed.

**Fix.** The agent's gate requires a reread before it activates a moved release. The `--skip-rehash` of the original command does not apply.

**Cost and limits.** Each server reads the release once, also one that only repeats its hook.

**Tests.** `TestGateRequiresRehashOfAReleaseThatARecoveryHasMoved`
