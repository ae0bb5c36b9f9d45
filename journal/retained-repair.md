# Repairing a release that the record omits

## Problem

A cordoned, reverting or lagging server needs a release that the record no longer names. Nodes served only open replicas, so its damaged pieces had no source
unless another server ran that release, although the origin retained it. A fault test changed one byte on a cordoned server, and saw no repair in 45 s.

## Options

Only the last was built. The others were rejected from the code, without a measurement.

| Option | Result |
|---|---|
| Open the origin's retained releases as paused replicas | An open view is pinned, so nothing could be evicted. Each would also parse and store its manifest again. |
| Servers serve their retained releases too | Each server would announce them to its neighbors and its scheduler. |
| Open a release when a server asks for it | Needs a new message, and a rule for closing. |
| The origin serves the catalog's own view | Chosen. The piece store's planner sees no difference, and nothing is read until a server requests a piece. |

Peers accept 64 times the largest piece count from one node, so at most 32 releases are served this way, and the record's releases keep half of that limit.
The manifest is not offered. Otherwise a rollback could start transfers just before the origin reopens the release, and their failure would make servers back off.

The cost is one idle content for each release, in the origin and its site's scheduler. Its effect on rollout time was not measured.
