# `rollback` committed a rotted release whose holders could not be dialled

**Found by.** A model, as an independent tester.

**How it showed.** With no origin running, behind a firewall that admits only nodes to servers, `rollback` committed a release whose only copy was damaged. It ended as `unknown`, and new servers got no release.

**Cause.** If no holder could be asked to reread, the command committed on their reports.

**Fix.** The command now also asks each tracker, which passes the request on over the server's own stream. It commits only after a holder has confirmed an intact copy, or with `--skip-rehash`.

**Other options.** A refusal alone, or a tracker that dials the server, would block every rollback without an origin behind the documented firewall, which admits no tracker to a server.

**Cost.** Each path that drops packets costs 5 s first. The rollback is refused if four holders fail, so they are asked in random order. With no origin, behind that firewall, it needs `--skip-rehash` until a tracker and the holders are upgraded. The command cannot end a pin on such a server, so that lapses after 3 minutes.

**Tests.** `TestRollbackToARottedCopyThatCannotBeDialledIsRefused`, which was an expected failure, and `TestRollbackToAnIntactCopyThatCannotBeDialledNeedsNoOrigin`.
