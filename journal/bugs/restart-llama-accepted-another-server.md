# `restart-llama` took another server for its own

**Found by.** A model, as an independent tester.

**How it showed.** With a `llama-server` that it had not started on the port, the hook succeeded, and every answer came from the old model.

**Cause.** It accepted `/health` from any process.

**Fix.** It fails unless the address refuses connections once its own server has stopped.

**Cost.** An operator stops that server before the first rollout.

**Tests.** `TestExampleRefusesTheAddressOfAnotherServer`.
