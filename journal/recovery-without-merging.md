# Recovery without merging

## Problem

A recovery of several histories moved the selected releases to new positions, translated each server's position through a table, merged pauses, caps and cordons three ways,
marked discarded names, and read the results of plans from every tracker. That was about 1,500 lines with three known issues of its own, and each fix added a rule.

## Design

The recovery record has the selected history's state unchanged. It takes two things from the others: their revocations, and their releases as retained ones, since the sources may be gone.
No position changes, so P4 needs no special case: a server on a later discarded release keeps it. `--release` then runs an ordinary `rollback`, whose checks keep it from passing a halt or a plan.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which nodes adopt a recovery | Those whose record it names in its lineage | Every node with a lower epoch, which would make the lineage unnecessary. A recovery on a cut-off site would then silently undo the majority's commands and revocations when the link returns, and nobody could list them. |
| The default history | The highest, unless it has only been recovered | The highest alone: a recovery always has the higher epoch, so an idle site would beat a working majority. |
| A backup that nodes have passed | Their later record continues | Discarding those commands loses confirmed ones for no gain. |
| Moves in stored records | Still read, in about 110 lines | Ignoring them: a server keeps the old position of a moved release until the channel's next command, so an upgrade could switch a canary back. |
| Bringing servers to `--release` | A `rollback` afterwards | A new position in the recovery record must also move the staged release, the canaries, the plan and its fallback, which was the old design. |

## Costs

- A discarded `pause`, cap or `cordon` is lost, and is only listed.
- `--release` withdraws a staged release if it has to roll back.
- Fleets cannot be merged.

## Tests that were replaced

| Removed behavior and its tests | Replacement |
|---|---|
| Moves, merged settings, markers and plan evidence: `operator/recover_{moves,canaries,plans,state}_test.go`, eight tests of `recover_signed_test.go`, `record/names_discarded_test.go` | `TestSelectHistory`, `TestRecoveryTakesOnlyRetentionFromADiscardedHistory` |
| Servers leave a discarded release without a command, and a halted release is moved: `order/recovery_{canary,halt}_test.go` | `TestServersKeepADiscardedLaterReleaseUntilARollback`, `TestRecoveryRollsNoServerToAFailedRelease` |
| `--merge-strays` | None |
| The scripts `recovery_ends_confirmed_cordon_and_cap.py` and `recovery_offers_withdrawn_rollback_target.py` demand effects of a discarded history | `TestServersKeepADiscardedLaterReleaseUntilARollback` checks that its commands are listed |
