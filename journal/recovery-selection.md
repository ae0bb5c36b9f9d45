# A recovery selects one history

## Problem

`trackers recover` merged histories by eight rules in 720 lines, with up to 2,048 revisions in each record to tell which side had changed a setting. Each new field needed a rule, and each rule guessed what the operator meant.
[Commands were undone](bugs/recovery-undid-commands.md), and [a rejected side changed the chosen rollout](bugs/rejected-history-changed-the-chosen-rollout.md). The result was a state that no side had run.

## Options

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| Who selects | The side with most servers, or the highest position | A guess: one recovery of a cut-off site outranks any number of commands. |
| | The operator, by the digest prefix of a side's last command | Chosen. A command after the listing makes the ID stale, and an upload's renewals do not. Sides with equal state need no choice. |
| Starting paused | Always | It would delay `--release` in an emergency, and turn the selected history into one that no side had. |
| Reaching servers that have activated a higher position | Work out what each side's canaries may have run | The previous design, which missed a canary that had reverted. |
| | Move the selected releases above every release of a side whose channel differs | Chosen. Hooks may run once more than necessary. |
| Moving an active and a staged release in one record | Unstage the second | The previous design. They now get the record's position with descending nonces, so canaries and plans survive. |
| A channel that only a discarded side has | Drop it | Nodes delete the releases of an empty channel, which loses confirmed data. |
| | Keep it active | A stolen key could have created it. |
| | Stage its release | Chosen. |

## What it costs

A `resume`, `uncordon` or looser cap of a discarded side ends, while [its restrictions stay](bugs/recovery-ended-cordon-and-cap.md). The recovery lists that side's commands, and counts the ones whose records no tracker has.
A script that ran `trackers recover` after a fork of settings now stops until it names a history.

## What failed

Deleting the revisions entirely failed `TestForkIsDetectedAfterAnyNumberOfRecords`: beyond the 16,384 commands of a lineage, they also told a lost `pause` from one that had ended.
One position, that of the last change of any limit or cordon, now serves for that. It misses such a fork if another setting has changed since. Only a command whose outcome was `unknown` can be lost that way, since the two records are of one group and epoch.
