# Choosing the bases of a delta

## Problem

The links were full and the codec near its entropy bound, so only a closer base could shorten a rollout. A heavy fine-tune takes 0.42 of its bytes against the active release, and 0.08 against
its own checkpoint from 95% of the run. A release had one base, selected by what most servers ran. A `--base` fix had none, and content in two channels used one channel's base in both.

## Options

| Option | Result |
|---|---|
| One base, the closest | Not built. A server that missed the checkpoint would go from 0.42 to 0.67. |
| One base, and servers first finish the checkpoint | Not built. 0.41 + 0.08 exceeds 0.42, and it writes the model twice. |
| **Up to four bases, selected per piece** | Chosen. An unfinished checkpoint serves the pieces that have arrived. |
| A fix copies its parent's maps | Not built. It covers neither the changed files nor a promotion to a channel with another base. |
| **A fix is matched like any release, with its kept files read at the origin** | Chosen: one mechanism. It is skipped if the fix is small and every server holds the parent. |

- A request accepts two bases, the receiver's closest and farthest. With one, a sender that lacked the checkpoint answered in plain form.
- The scheduler ranks nodes only by complete bases. With a threshold of one half, racks at 49% and 51% of a parent would be treated differently for the whole rollout (reasoned).
- Short samples detect a gain anywhere in the release, and whole pieces rank the candidates, because only they gain from a low-rank term. A minimum of four whole pieces was too much for a release of 4 MiB; there is now one per 256 pieces.
- The first version named any release with an equal sample as a base. Servers must keep a base, so they copied a staged release that they used to rename, and evicted the rollback release for the space.
- The size report first sampled the source again after the upload. On an rclone mount that read 470 MB of a 1 GB release and took 3.3 s (measured), so the origin now samples its own copy.

Wire bytes as a share of the release, on 6 MB of generated bf16 weights (measured by the end-to-end tests, whose limits are the later figures):

| Case | Before | After |
|---|---|---|
| Final checkpoint, with a staged one | 0.49 | Below 0.125 |
| A fine-tune and a `--base` fix during its rollout | 0.63 | Below 0.40 |
| A fine-tune promoted from another channel | 0.67 | Below 0.40, and within 5% of the report |
