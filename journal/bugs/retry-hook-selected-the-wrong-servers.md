# `retry-hook` selected the wrong servers

**Found by.** A model, as an independent tester.

**How it showed.** Without names it reloaded a cordoned server, and omitted unhealthy ones from its result. `--label` was refused if a server of another channel had the label, and `cordon` with `--label` ignored an unknown name.

**Cause.** The agent ignored the cordon, and the command resolved labels over the whole fleet.

**Fix.** A cordoned server acts only on a retry that names it, and on any other after `uncordon`. Labels select among the channel's uncordoned subscribers, and an unknown name is refused.

**Cost.** None.

**Tests.** `TestOnlyItsNameRetriesACordonedServer`, `TestRetryHookSelectsByLabelWithinItsChannel`.
