# Statements in the manual that contradicted each other

A model found these by listing every promise. In each, the product was reasonable and one sentence was wrong, so these are corrections of the manual, not fixes.

| The manual said | Correction |
|---|---|
| Three commands lead back to an older release. | Staging it again and activating it is a fourth. |
| The fleet's keys are never published, at any depth of an archive. | They are refused in each form that is searched. No scan can read encrypted content. |
| `--skip-rehash` avoids the read and the copy. | Only within 24 hours of a verification, and never the copy of an ONNX model on ext4. |
| An agent keeps all that the newest record names. | Uploads and delta bases can be evicted. |
| A lapsed upload deletes nothing. | It becomes cache, which yields to the reserve. |
| A compromised node can only read and delay. | It can also falsify status, as the threat model already said. |
| A rollout needs no quiet hour. | Yielding has limits at 1 Gbit/s, which is an [open issue](rollout-slows-short-uploads.md). |
| `pause` stops transfers, and `cordon` keeps a server on its release. | A pause stops activations too, and a cordoned server follows rollbacks. |

## A second list

A model listed the promises of the fifth version, and found 17 more. These too are corrections of the manual and of `--help`, to what the code does. None changed a behavior.

| The manual said | Correction |
|---|---|
| Rollouts need no majority of the trackers. | Downloads need none. Hooks and plans wait, which is a known issue. |
| No fault activates wrong bytes, and no crash leads to an older release. | Shared data is an exception only under `--sharing-threshold`. A crash in a hook reverts under `--revert-on-hook-failure`. |
| A silent server is unreachable after 5 to 11 s, or after 13 s. | After 5 s in a small fleet, and 13 s in one of 10,000. |
| A plan's success is final. | It rolls nothing back, but the outcome changes if most servers become unhealthy or silent. |
| The scrub repairs without the hook, and runs it after a repair. | The hook runs after bit rot, and not after another program's change of a file. |
| ext4 must copy unchanged files, or hard-links them. | It copies them, unless the agent has `--sharing-threshold`. |
| The fleet's keys are refused with no override. | No flag admits a key that is found. `--allow-secret` admits encrypted data unread. |
| An agent always keeps the active release, so a failed canary needs room for four. | Without that room, it evicts the active release for a staged fix, which is a known issue. |
| An origin needs space for three releases, or for nine. | For `--retain-releases` and one more. |
| No command waits for an ephemeral server. | Only `--wait` omits a minority of them. Steps, slots and halts count them, and they are no voters. |
| A service's uploads take 3 to 4 times as long, or 3 to 7. | 3 to 4 times with 5 ms queues or at 20 Mbit, and 5 to 7 at 1 Gbit/s. |
| `--wait` awaits every known server, and a bake every server of its step. | Not cordoned ones, or a minority of unreachable ephemeral ones. Half of those that a step adds may be down. |
| `--skip-rehash` trusts the last verification. | Only for 24 hours, and until a remount. |
| `remove-channel` is refused for any subscriber. | Only for one by name. |
| A viewer can run four commands, and only an operator uploads and submits. | A viewer also lists the trackers, and a publisher uploads and submits. |
| A confirmed command survives the loss of every tracker's disk, or only within limits. | It survives that, unless its holders lose their disks too. A tracker's snapshot is a known issue. |
| A release holds only regular files, and `retry-hook` selects only failed hooks. | It also holds empty directories. `retry-hook` also selects crashed and unhealthy servers. |
