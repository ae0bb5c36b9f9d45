# Fleet identity and formation

## Problem

Three open bugs had one cause: a tracker with an empty disk had to guess which fleet it belonged to, or whether there was one. It counted the holders of a history, and probed whether that history's trackers answered.
Commands guessed from a file in the operator's directory, which every issued operator received too.

## What cannot be done

The quick start is `init`, start the nodes, `publish`, and the operator's directory may be copied to another host first. Compare two executions:

1. `init` runs, the directory is copied to C, a tracker and a server start with empty disks, and a command runs with C.
2. The same, but first the fleet runs with the original directory. Then the tracker and that server lose their disks, every other node is down, and a command runs with C.

C, the flags, the disks and the messages are the same in both, and the time between the steps is arbitrary. If the command forms the fleet in the first, it does in the second.
Only an input that survives the disks and differs between the two can separate them: a flag, or a second command. So [a copy needs `trackers init`](bugs/copied-directory-formed-a-second-fleet.md), and only the original directory forms a fleet without it.

## Options

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| The identity | The authority alone | Fleets that share one `init` exist, and were documented. |
| | A random ID from the formation | It is known only afterwards, so every host needs a second configuration pass. It remains as the default name. |
| | A name from the operator | Chosen. `--fleet` can be in the configuration from the first start. Two formations with one name are reported as two histories. |
| Existing fleets | A migration record | Needless: the ID of the first group is in every lineage. A version 2 record after a recovery lacks it, so a common ancestor still counts as the same fleet. |
| An empty tracker without the flag | Follow most nodes | The previous design. Another fleet whose trackers are down has the inputs of a fleet that has moved. |
| | Follow a signed group that has it as a member | Chosen. A replacement at a new address lists no server until `trackers recover`, which it needed anyway. |
| The consent in `fleet-started` | Consume it with the first formation | It does not reach the copies, which are the problem, and it breaks scripts that form two fleets from one directory. A used file instead excludes its trackers, and needs a registered server. |
| Jobs | Omit the file | Anyone can create it. Trackers instead refuse a first record whose signer has a name, as every issued operator has. |

## What failed

- **Deleting the address probe.** Nodes may know a member by an alias, and the tracker closes their second stream as redundant. An emptied sole tracker would then never see its member address. It still dials the members' addresses, only to recognize itself.
- **Deciding forks by name alone.** A second formation on emptied trackers has another generated name, so the first fleet's servers would be strays, and `--wait` would succeed without them.
  Two groups with a common member are therefore reported as two histories. That rule only reports, refuses and waits.

Both were found by reading the code. A node that has neither a record nor the flag has no identity, and still gossips only with peers that list one of its trackers.

## A replaced key in a cut-off site

A proposal was to attach the signatures of a tracker majority to each record. Ordinary commands already need that majority. The bug went through `trackers recover`, which exists to continue without one, and would have to be exempt.
So such a recovery now needs the signature of the authority key, which no rotation replaces, and whose holder can rotate the key anyway.
A backup of the whole directory has that key, so the recovered group also refuses every change until half of the servers follow it, or the operator removes the others or rotates the key.
That count only catches mistakes: a rotation needs no majority of the servers, so a site with half of them obeys the backup.
Both rules cost the survivors of a real loss the authority key, and one more step before an urgent rollback.

A record that is passed around the trackers is the subject of [commit-evidence.md](commit-evidence.md).
