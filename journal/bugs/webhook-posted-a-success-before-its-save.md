# The webhook posted a success before its save

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The disk of the only tracker hung at the end of the last bake, and the webhook received `rollout_succeeded`. The tracker was killed, and the plan then rolled back.

**Cause.** [An earlier fix](reported-success-was-not-saved.md) withheld an unsaved success only from snapshots. The event log received each state before the write of `controller.pb`.

**Fix.** It receives a state with a new success after that write, or after 2 s of a hung disk, as the servers do. Other states still come first, so that a command during the write follows their events.

**Cost.** The event is one write later, and can follow that of a command during the write.

**Test.** `TestEventLogReceivesASuccessOnlyAfterItsSave`.
