# Speed work that was taken out

A submission after `57610f4` mixed bug fixes with speed work, and CI refused it. The history has all of it in the commit "Restore the submission that CI refused", and the next commit keeps only its bug fixes and journal entries.

**Kept.** [Wrong paths with `--base`](bugs/fix-got-the-wrong-path.md), [an outdated report](bugs/outdated-report-halted-rollout.md), two cases of old agents during an upgrade, [starved leases](bugs/direct-imports-starved-leases.md), [a missed seed](bugs/group-missed-the-seed.md), a repeated `--channel`, and the cause in the error of a remote source that times out.

**Taken out.** Zero-copy sending, the delta spool, the lookahead of remote sources, pacing of uploads, heap limits, fewer visits of nodes in a large tracker, and the scheduler's rules for slow ports, long links, joining racks and lagging racks. The known issues that those rules had closed are open again, with their expected failures.

These entries describe that code, so their changes, figures and test names apply only to that commit:
[agent-cpu](agent-cpu.md), [audit-zero-copy](audit-zero-copy.md), [delta-pipeline](delta-pipeline.md), [full-target](full-target.md), [slow-ports](slow-ports.md) and [upload-rate](upload-rate.md).
So do that commit's additions to [encoding-selection](encoding-selection.md), [lagging-groups](lagging-groups.md), [memory-per-piece](memory-per-piece.md), [ramp-up](ramp-up.md), [remote-sources](remote-sources.md), [separate-machines](separate-machines.md), [simulator](simulator.md), [small-sites](small-sites.md) and [tracker-scale](tracker-scale.md).
