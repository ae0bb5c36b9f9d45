# Evidence that a record is committed

## Problem

Nodes took every validly signed record as committed. A site that is cut off during `rotate-key` has no tracker majority, so it refuses the replaced key's commands.
But a program with that key could pass a record around the consensus, and the site activated its release.

## Options

| Option | Stops | Cost |
|---|---|---|
| A tracker signs each committed digest, and the signature travels with the record | A thief without node credentials | A format change. Stored records of released versions have no such signature, and a revoked tracker certificate voids the signatures on the newest record. Compared on paper. |
| Adopt records only from the trackers' addresses | Also one with node credentials, but not in control of the network | No gossip without trackers, and emptied trackers could not resume from the nodes. Compared on paper. |
| **Adopt records only over connections with node credentials** | A thief without node credentials | No format change. Chosen. |

The first and the third option stop the same thief, because any node certificate can run a tracker. The third works by induction: a process with node credentials stores a record only if it has taken part in its commit,
or has received it from another such process. TLS checks expiry and revocation at each hop, so no stored evidence becomes invalid.

## Paths

The bug report named gossip. Reading every caller of `Ledger.Accept` gave these:

| Path | Now |
|---|---|
| A gossip request, a poll between trackers, or a node's session with a tracker | Refused without node credentials |
| The answer of a TLS server with an operator's certificate | The handshake fails. Nodes no longer start with operator credentials. |
| `AddRecord` of an upload | The origin waits for the record from a tracker or a peer, as it did for publishers. |
| The parent in a submission, and the record that `trackers add` or `trackers recover` gives an empty tracker | The tracker takes it from its nodes, or polls the members for it. |
| A recovery whose forged parent has one member, so that it needs no approval by the authority | The approval is also checked against a record that a node or a tracker holds, and that no known command has followed. |
| A new group ID without a recovery, or a first record with a lineage | Refused |

The cost: an origin that the operator reaches, but no tracker and no peer does, accepts no upload. The last two rows would have defeated commit signatures too, since a tracker did commit those records.

## What no system can fix

Suppose that a thief holds node credentials as well as the replaced key. The fleet promises that (a) after the loss of every tracker disk, trackers at the same addresses continue with node credentials and an operator's `identity.pem`,
whichever other nodes are lost, and (b) a node that reaches no tracker takes records from a peer, which may be new. Compare two runs, for a node N that holds record R and reaches one new peer:

1. Nobody rotates the key. Every other disk is lost, except a stored copy of R. New trackers continue from R, the operator publishes X, and the peer passes X to N.
2. The key is rotated while N is cut off. The thief repeats run 1 on a private network with the same addresses, and connects the peer to N.

Run 1 uses no secret that the thief lacks, so N receives the same bytes in both runs. It must adopt X in the first, and therefore does in the second.
Keys that trackers or witnesses generate on their disks do not help, since run 1 has lost them. Records that expire do not, since the thief signs a new one.
A separate tracker role would only change which file the thief needs, and the command-line contract starts trackers and agents from one directory.

The same argument covers a thief with only the replaced key who reaches a majority of trackers that have lost the rotation with their disks, while every holder of it is cut off: no process there has an input that differs from a run without the rotation.
Once the network heals, `status` reports two histories, and a recovery selects one.
