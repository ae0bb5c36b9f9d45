# One life cycle for a release

## Problem

A draft and its release were two identities for the same bytes. At the commit, every server cancelled its fetches, closed the draft, declared it garbage and took its files over under the manifest's digest.
Agent and origin each had a replica, and each derived what to keep from whatever was open or still in the ledger. Reproduced with real processes:

| Steps | Result |
|---|---|
| A server is stopped at 20% of a staged upload of 285 MB, and starts after the commit with a repair pending | It downloads all 285 MB |
| Eight identical files are streamed | Each is downloaded, since a draft cannot know that they are equal |
| One channel's manifest is unobtainable | No channel is collected |
| A later publication is announced while an earlier one streams | The earlier download is closed, and opened again at its commit |
| A bit flips below the file system | The next release, an activation and a rollback all switch to it |

## Identity

| Option | Verdict |
|---|---|
| Keep both identities, and protect the draft until its takeover | Fixes the first row only. Pieces in flight are still fetched twice, and the uplinks idle at the commit. |
| Hash the source first, so that the manifest is the only identity | That was the first version: 18 s of a 61 s fix ([streaming-publication.md](streaming-publication.md)). |
| Keep the draft's ID in the swarm, and rename the directory at the commit | Not built. Open handles, watches and copy sources all hold paths, and a crash needs a recovery rule. |
| A random ID for each publication | Needs a migration of every data directory, and authenticates nothing. |
| **The digest of the first announced document** | Chosen. Existing directories already have this form. |

A publication's ID alone would lose a property of digests: content that is promoted to another channel would get a second directory and a second swarm.
So a commit adopts the ID under which the record already knows its manifest. Only that case still uses a takeover.

The swarm keeps the draft's numbering after the commit, with one piece for each extent. Renumbering by distinct hash is possible from any prefix of the hashes, but the count and the sizes
of the pieces would then be unknown until the last segment. Instead every node declares a repeated extent held as soon as it learns its hash. Nobody requests it, and the scheduler has no new rule.

Bytes that one server received (measured on loopback, three runs each):

| Streamed release of 285.2 MB | Two identities | One |
|---|---|---|
| Eight identical files | 285.4, 259.2 and 278.6 MB | 35.8 MB each time |
| Distinct bytes under a cap of 800 Mbit, beyond the release | 157, 551 and 157 kB | 159 kB each time, which is the draft and its hashes |

## Retention

The old rule was that whatever nothing refers to is garbage. Each fault was a moment in which a reference was missing: a deferred replica, a failed open, a record that had left the ledger.
The rule is now inverted. An unlisted release is cache, and expiry needs a listed release, a record that displaces it, and an open successor. Losing the list therefore costs space for a day, not data at once.

The list is bounded by count, not by what is on the disk. Asking the engine would make it exact, but an entry could then be dropped just before its directory appears.

**A mistake:** every pass requested a collection, as the agent's always had. On the origin each hash segment causes a pass, and a collection visits every piece under the store's lock.
An upload of 10 GB held that lock 23% of the time. A collection now follows only a new policy, a completed or closed replica, or ten seconds.

## Order of uploads

| Order | Cost |
|---|---|
| Newest first | A later publisher that is killed suspends the earlier download until its lease lapses |
| All at once | A fix of a running upload sends their common pieces through each uplink twice, and both need space |
| **Oldest first** | After a killed publisher, an upload under another name waits for the lease, 45 s at most, or for its own commit |

These costs are reasoned, not measured. A random test then found two sources of repeated pieces (measured on releases of 6.3 MB):

- After a killed publisher, the origin served the retry's first pieces under the dead upload's ID. Those in flight at the retry's announcement were fetched again: 1.25 copies. A retry now hides its predecessor from its reservation on.
  A publication under another name still repeats the pieces in flight when it supersedes a download.
- A draft that did not fit told the swarm of its hashes before it suspended the download, and dropped the 0.5 MB that arrived.

## Rereading

A server needs a local time that is after the start of the selecting command. The record's own time is from another clock. The modification time of the stored record is rounded down,
by a second on some file systems, and is lost when the ledger is pruned. So the list stores the time at which the node first saw each selection. If that is lost, the time is now, which only reads more.

Seconds from the command to its exit with `--wait` (measured with `BenchmarkRehash`: 4 GB, one server and the origin on one ext4 disk, 32 cores, three alternating runs).
One direct read of the files took 1.38 to 1.96 s, and a quarter of their hashing 0.65 s.

| Command | Before | Rereading | `--skip-rehash` |
|---|---|---|---|
| `activate` | 0.06–0.07 | 1.63–1.75 | not measured |
| `rollback` | 0.07–0.32 | 1.65–1.81 | 0.06–0.07 |
| One small file with `--base` | 0.13–0.40 | **7.8–8.1** | 0.55–0.61 |

The last row is not the cost of rereading. Unchanged files are no longer hard links, and ext4 cannot clone, so the server writes them again. A new release read less than 0.1 MB from the disk.

Downloads gain no reads, since a received piece counts. In `delta/full-rate` with 2 GB and one server, on an idle machine with one disk, a light fine-tune took 0.371, 0.336 and 0.340 floors,
against 0.341 and 0.339 with `--skip-rehash`; its first release took 0.722 to 0.724, against 0.724 and 0.725 (measured). A third run with the flag, the first on that machine, exceeded the harness's 50 s.
With 800 MB on a busy machine, the fine-tune took 0.43 to 0.56, against 0.41 to 0.45.

## Closing

The reconciler used to wait for a superseded replica to close, which includes its last sync. A rollback waited behind it. Replicas now close in the background.
Only a new download waits for that, because it can take over the files of a closed release alone.
