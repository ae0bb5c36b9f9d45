# Publication: overlap, order and the upload path

[Streaming publication](streaming-publication.md) has replaced the upload path below, and the trackers' log the ordering.

## Problem

The headline time starts with the `publish` process. Hashing, then uploading, then distributing would add the whole upload to it.
Two operators may also publish at once, and any step may be killed.

## Upload path

Measured with `go test ./internal/service/upload -bench Upload` (loopback TLS and verification, no disk; a shared 32-core AMD EPYC; three runs each).

| Connections | 64 KiB pieces | 1 MiB pieces |
|---|---|---|
| 1 | 494–522 MB/s | 536–546 MB/s |
| 4 | 1,913–2,014 MB/s | 1,896–1,996 MB/s |

Each connection is one loop on each side: read and send; receive, verify and write. Four of them give 15 Gbit/s with no worker pool.
They also give four TCP windows: one 4 MiB window carries only 420 Mbit/s at 80 ms (calculated), which is below a rack uplink.

- The first plan was HTTP requests. It was dropped before it was built: a stream ties the origin's open upload to a connection, and
  heartbeats tell a long fsync from a stopped origin, which a request timeout cannot.
- A connection compresses only while it runs below 64 MB/s, so a fast local upload spends no CPU on it. The threshold is an estimate;
  the gain on a slow link was not measured.

### Many small files

100,000 files of 2 kB to an origin on the same ext4 disk (measured, alternating, 14 shared cores, load average near 45). The origin's profile
showed 54% of its CPU in creating and writing files, one at a time per connection.

| Version | Whole `publish`, s |
|---|---|
| Four connections | 17.0, 20.9, 13.0 |
| The last listing of the source overlaps the origin's syncs | 12.6, 13.2, 12.3 |
| That, with twelve connections | 9.8, 10.3, 8.1 |
| `cp -r` and `sync` | 6.5, 8.3, 7.5 |

The listing takes about 0.8 s, so most of the first difference is noise. Twelve connections are used only for many small pieces:
each connection may hold 256 KiB unsent, which reorders the early pieces on a slow link.

### Hashing before the upload

Nothing moves until the manifest is signed. 4 GB that are not in the page cache take 2.3 to 2.9 s here, so 60 GB would add about 35 s, or 0.07 floors
(extrapolated). Not built: announce the first tenth of the pieces as a provisional release, and let piece reuse carry them into the whole one.
Every server would then switch releases once mid-rollout and copy that tenth, and the lab's `reuse/fix-mid-rollout` loses about as much to such a switch.

## Time to the first record

For a 100 MB release on loopback, with a load average of 20 to 50 (measured, four runs): 17–22 ms to start the process and load credentials,
28–42 ms to hash while connecting, 6–8 ms to open the upload, 6–10 ms to commit the announcement.

The piece size depends on the previous release, which only the tracker knows. Hashing starts at once with the default size and restarts if the
answer selects another, instead of waiting for three round trips.

Wrong guess: the origin's tracker session would spread the announcement. Trackers fetch records from nodes in batches, and in four of seven
runs the agent saw nothing until the upload had finished. `publish` now also submits the announcement itself. From process start to the
first record at an agent (measured, alternating, on an overloaded machine):

| Version | Runs, in ms |
|---|---|
| Through the origin only | 230, 262, 2657, 74, 77 |
| Also submitted directly | 106, 77, 77, 78, 75 |

## Order of concurrent publications

[Consensus](consensus.md) has replaced the rules of this section and the next.

Compare-and-swap at the origin orders records, but "last commit wins" is wrong: a slow 60 GB upload would replace an urgent fix that was
published after it. "A new announcement cancels the earlier publication" is wrong too, since the new one may be abandoned.

The rule: a publication may commit while it still owns the record's *uploading* field, or if nothing was committed since it started except the
upload that it saw at its start. No clock is involved.

Two faults were found in it:

- A small release skips its announcement, to save one record on every link. It therefore left the slow upload in the *uploading* field, which
  was then allowed to replace the fix. The end-to-end test of an urgent fix found this. A commit now clears the upload that it saw at its start.
- A retry after an origin failure announced again, which could displace a later publication. A run now announces once.

What remains: publications that start within one hashing time cannot be ordered, so the later one may fail as superseded. That is the safe side.

## Repeating an old name

Publishing a superseded name with the same content could either activate it again or fail. A retried deployment job would then undo an urgent
fix or a rollback, so it fails and names `rollback`.

## Commands without the origin

A record that bypasses the origin can tie with one that the origin stored just before it failed, and a random nonce would decide. The later
rollback could then vanish when the origin returns. So at first every such record skipped 100 sequence numbers.

That was wrong for the other commands. A record restates the whole state, so `pause` sent to a tracker that was cut off from every node carried
the previous release as active, and outranked a publication that had returned 0. The command did not even try the origin, because the
tracker listed it as unreachable.

| Option | Result |
|---|---|
| Refuse every command without a quorum of servers | Rejected for `rollback` and limits, which must work with the origin down and servers offline. Used for the others. A first quorum of exactly half let both sides of an even split sign. |
| No gap | Rejected: two commands in a row still outrank one hidden publication. |
| Limits keep the parent's sequence number and raise the nonce | Chosen. Any number of them stays below the origin's next record, so the hidden record undoes the limit and not the reverse. |

Activations and revocations keep the gap, because nodes cannot undo them. They can still replace a publication that only a minority has seen.

A second fault had the same cause. A tracker and an origin that return from a backup while no server reaches them count as caught up, so `publish`
returned 0 with record 1.2, and the servers' record 1.3 replaced it. Refusing to publish without a quorum would stop a first deployment, and a
fixed gap of 100 covers only a short history. The sequence number now jumps to the clock's milliseconds as well. Nodes still compare no clocks, and a
wrong clock falls back to the fixed gap. Every `publish` and `rollback` follows the clock, since otherwise an early rollback on
the minority side outranks all later publications. The cost is cosmetic: logs show numbers of thirteen digits. Seconds were tried first:
one gap of 100 put the sequence 100 s ahead of the clock, and the test with empty disks lost its publication again.

The clock was first applied to the announcement of an upload. That record, like a staged release, restates the active release, so a publication
that was only staged or was killed undid a rollback on the other side. Only the record that replaces the active release now follows the clock.
