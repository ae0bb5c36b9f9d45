# Status: facts from the nodes, and a wait that needs no clock

## Problem

A node folded all its releases into one state with a release name, and the tracker unfolded it again by that name. Channels cannot be expressed that way,
and `--wait` was wrong in two ways, both reproduced on `3abcfed` by `TestWaitIgnores*`:

- It took a server's last report, however old. A server that had died and been wiped counted as done.
- It compared positions, and took any later activation for a canary. A server that ran other content counted as done.

## Reports hold facts

A node reports each channel and manifest digest separately. The tracker stores and streams these reports without interpreting them, and
each reader relates them to the signed record with the same pure functions. The stream used to carry the finished JSON document.
That needs one document per channel, and documents of two trackers with different records cannot be merged, so the older one was dropped with its servers.

Traffic is counted per content on the receiving node. The alternative needed no change there: split a node's bytes among its releases by their growth.
It was not built, because reused pieces make a release grow without traffic, which is exactly the case of an urgent fix beside a large rollout.

## A report made after the command

| Option | Why not |
|---|---|
| Compare the report's time with the command's | Two clocks. |
| Require the position of the command's record | Free, but a repeated command writes no record. |
| Take the next message that arrives | It may have been in transit, and heartbeats are 4 s apart at 1,000 nodes. |
| **Number a probe, and have each node echo the number** | Chosen. |

The number is a field of the settings, which the tracker already keeps equal on every stream, so a node that connects later is probed by the same code.
It costs one message per node and one round trip, while the rollout runs. A repeated `publish --stage --wait` on 120 agents and three trackers
on one machine took 0.39 s in all (measured, three runs), with one server dead and `--max-unavailable 1`.

A wait also hears every member of the tracker group once (1 s at most), and keeps every server that it has seen until a tombstone names it.

## Who is unavailable

"Unreachable" alone would excuse a server that is reconnecting to a restarted tracker, and every server after a tracker was paused.
A server must therefore be silent for 5 s during which a tracker ran without a pause. One that has long been dead delays nothing.

A hook that kills its host outruns the report that says it started. The agent now writes that report to its trackers' sockets before it starts the hook.
If no tracker was up then, the wait learns of it from the activation attempts that the rack peers pass on.

## CPU

The stream used to wake early only when the last busy server finished, which one busy channel would suppress for all others.
It now wakes on any change of details, with a minimum gap that grows with the fleet. I guessed that 250 µs per node would do.
Measured with `BenchmarkTrackerLoad`, 1,000 nodes and one stream, one run each on a machine with a load average of 50 to 120:

| Gap at 1,000 nodes | Idle cores | Downloading | Details changing constantly |
|---|---|---|---|
| 250 ms | 0.018 | 0.061 | **0.115** |
| 500 ms (chosen) | 0.020 | 0.058 | 0.077 |

In a profile, a snapshot cost about 11 ms for a stream, mostly in protobuf, and 5 ms for the recorder of rollout reports.
Sending only the nodes that changed would cut the first, at the price of state on both ends; it is not needed below the target of 0.1 core.

The whole change, with the consensus group, costs CPU. Three runs each, alternating with `3abcfed` on the same loaded machine (measured):

| | Idle cores | Downloading | Details changing | Bytes/s from each node |
|---|---|---|---|---|
| `3abcfed` | 0.007, 0.007, 0.007 | 0.035, 0.037, 0.034 | not measured | 50 to 54 |
| Now | 0.019, 0.017, 0.017 | 0.055, 0.051, 0.054 | 0.083, 0.072, 0.072 | 93 |

The recorder takes a snapshot every second even when nothing happens, which by the profile is about half of the idle increase.

## Rollout reports

The recorder sees only snapshots, so it is tested without a tracker, and a restart is one long step. Its times are as coarse as the gap above.
It knows no link's capacity. It names a cause only from evidence (a pause, a cap that is reached, an origin that does not lead the servers, a rack that trails),
and calls the rest `network`. It cannot tell a slow origin port from equally slow uplinks, and says so.

## Dashboard

A script that renders JSON would repeat the state logic and the formatting in a second language, and would have to escape names itself.
The pages stay Go templates, and the script only applies the difference between two of them. At 1,000 servers the overview takes 10 ms to render,
and the list of servers 24 ms (measured), so the script polls a large page less often.

- Moving a DOM node drops its focus and selection, so the script moves the siblings instead.
- `overflow-wrap: anywhere` had let tables shrink names to fragments. Browsers also break at hyphens, so each name is an inline block.
  A browser test measures every word at 390 px.
- The first list of stragglers was ten servers of one slow rack. It now has one row per reason.

## One model for five views

The claim above, that each reader uses the same pure functions, had stopped being true. Three places decided from a report whether a server was done:
the status document, the wait, and the recorder of reports. The channel's condition also followed only its newest release. So an upload cleared the halt metric,
the wait ignored `clear-halt` while the canary check honored it, and a report had no notion of a server that died in its hook.

| Option | Why not, or why |
|---|---|
| One condition per channel, with exceptions | What existed. It had one exception for a fix that replaces a failed release, and an upload triggered it. |
| Trackers derive the state and stream it | Not built. Finished documents of two trackers cannot be merged; see above. |
| Use the protobuf messages as the model, and drop their Go twins | Not built. It would remove about 250 lines, but every caller would compare digests and positions as bytes and pointers. |
| **One phase per server and release, and one rollout per release** | Chosen. The wait adds only whether a report is recent enough, and the recorder only times. |

I expected several hundred fewer lines. The packages grew from about 5,100 to 5,550 without tests: the two classifiers that went had about 30 lines each,
and outcomes, cordons, warnings and the estimate of hooks are new. Most of the code renders or encodes, and was never duplicated.

With 1,000 nodes whose details change constantly, the tracker used 0.064, 0.070 and 0.064 cores at `677a807`, and 0.099, 0.090 and 0.090 afterwards
(measured with `BenchmarkTrackerLoad`, alternating, on a loaded machine; the later runs include other changes to the tracker). It derived each unfinished rollout twice for each snapshot.
Once only, it used 0.079 (one run).

A profile of that phase showed no single cause for the rest. Of 1.19 s in 15 s, protobuf encoding took 28%, the recorder with its snapshot 24%, garbage collection 13%, and the nodes' messages 13%.
New since `677a807` were two empty positions in every report, which each snapshot encoded and decoded, and a search for forks, twice per snapshot (5%). Sorting the stragglers took 4%.
Without the positions, and with cheaper sorting, the tracker used 0.081 cores, against 0.094 in the profiled run (measured, one run each on 12 reserved cores; the profiler accounts for an unknown part of the difference).

Link counters are now read from their messages, since they hold only strings and integers. The reports keep their Go types, for the reason in the table.

A server's reason in a report was wrong in three ways. The time since the last snapshot went to the reason that ended it, any reason won however short, and a pause was charged to every server.
Under a cap of 2 Mbit/s with pieces of 1 MiB, 2.9 s of 16 s counted as `network` (measured, one run), because a rate over 3 to 6 s covers one or two pieces. A cap now stays the cause down to 30% of its rate.

The dashboard's script spared selected text from updates, so that it could be copied. A selected headline then said "Active" throughout a halt.
Marking the page as frozen was the alternative; replacing changed text is simpler, and text that has not changed keeps its selection anyway.

## An outcome is history, a condition is the present

`releases` first derived the active release's outcome from the servers' present phases. One new server with a broken hook then turned `succeeded` into `activation_failed`,
and a repeated run of the manual's script rolled the whole fleet back to the release before. A recorded success now stands unless the rollout halts, which new servers cannot cause.
Telling new servers from old ones was the alternative, but a server that returns from repair would have had the same effect. `status --json` lost its `outcome`, which would have disagreed.

## A dead server's channels

A tracker knew a server's channels only from its reports, so a new tracker counted a dead server in every channel. They are now part of the membership entry, which every node replicates.
They are left out of the entry's hash. With them in it, nodes of the previous version would compute other digests, and upload their tables without end during an upgrade.

## The log pipe

Go exits on a write to a closed stderr, and a full pipe blocked whichever goroutine logged. Ignoring SIGPIPE would pass to hooks, so the process subscribes to the signal instead.
`O_NONBLOCK` was rejected, because it changes the pipe for every process that shares it, and does nothing for a file on a hung disk. A bounded queue covers all three, and loses its last lines in a crash.
