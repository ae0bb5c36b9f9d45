# The HAProxy example hung for a server without `check`

**Found by.** A model, as an independent tester.

**How it showed.** `set-haproxy-state ... ready` enabled the server, and waited until `--hook-timeout`.

**Cause.** It accepted only the status `UP`, and HAProxy reports `no check`.

**Fix.** It accepts both.

**Cost.** None.

**Tests.** `TestExampleEnablesAServerWithoutACheck`.
