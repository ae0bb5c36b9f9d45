# Limits that nobody had tried

A model tried the limits that earlier entries had found only by reading. *Measured* means the unchanged binary as separate processes.

## Fixed

- [`retry-hook` dropped confirmed requests beyond 1,000](bugs/retry-limit-dropped-requests.md).
- [A child with `setsid` and `env -i` outlived its hook](bugs/hook-child-escaped-cancellation.md).
- [A streamed promotion sent more than `publish` reported](bugs/streamed-promotion-changed-its-id.md).
- [A publisher that was killed after `Finish` made the next upload fail](bugs/killed-upload-counted-as-finished.md).
- [A name accepted files that were constructed to have its fingerprint](bugs/name-accepted-constructed-files.md), except after most uses of `--base`.

## Open

| Limit | Evidence | Why it stays | Test |
|---|---|---|---|
| A backup from before a rotation, with `authority.key`, recovers a cut-off site and publishes there | Measured; refused without that key | The site knows no more than if the other trackers were lost with the current key, and a backup must recover from that. `init` must leave the key in the operator's directory; only moving it out helps. | `TestBackupFromBeforeARotationChangesNoCutOffSite` |
| A tracker that is cut off answers a revoked certificate | Measured | It cannot learn of the revocation. It could only refuse every read without a majority, but `status` and downloads must work then. | `TestTrackerThatMissedARotationRefusesTheReplacedKey` |
| Emptied trackers wait for `trackers recover` while an origin and a server are missing | Measured; the recovery works | Those two may have confirmed a command alone, so resuming could lose it. | `TestEmptiedTrackerResumesWithoutAnOriginAndOneServer` |
| Servers with hooks activate nothing without a majority of the trackers | Measured | A minority cannot know the grants and halts of the others, so it could exceed a rack's limit or pass a halt. | `TestServersWithHooksFinishWithoutATrackerMajority` |
| An agent of the fourth version or earlier ignores the upgraded binary's commands | Measured; `--wait` names it | It cannot read their records, and only an upgrade changes that. An agent of the fifth version follows them. | `TestAgentOfTheFourthVersionFollowsAnUpgradedCommand` |
| A sparse model whose last tensor is zero needs `--allow-incomplete` | Unit test | An unfinished write leaves the same bytes and holes. | `TestSparseModelWhoseLastTensorIsZeroIsAccepted` |
| On a disk for three releases, a failed canary deletes the active release for a staged fix | Unit test | [Four unrelated releases do not fit](bugs/failed-canary-needs-four-releases.md). | `TestFailedCanaryPinsTheActiveReleaseBesideAStagedFix` |

## Not reproduced

| Suspicion | Result |
|---|---|
| A fork older than 16,384 commands drops a confirmed pause | A confirmed command is on another side only after a recovery, whose epoch shows the fork at any age (`TestRecoveredSideIsAForkBeyondTheLineage`). A fork within one epoch is dropped, and has only `unknown` commands. |
| An upgraded agent misses a hook that fails on an agent of the first version | It halts (`TestHookThatFailsOnTheFirstVersionHaltsUpgradedServers`). |
| One damaged envelope loses up to 255 records | It loses that node's copies. The node detects the loss of its newest record, and keeps its revocations (`TestLossOfOneFileIsDetectedAndKeepsRevocations`). |
| Three undialable agents in one site delay another site | In 12 publications of 8 MiB to three sites of four servers, the other sites took at most 2.4 s, and every server 5.1 s (measured). |
| The audit log exhausts a tracker's memory | Over 600,000 minimal events, the live heap stayed between 43 and 62 MiB (in a unit test). The manual's figure is 150 MB. |
| A suspended tracker exits with 0 | Three trackers survived 45 suspensions of up to 6 s (measured). SIGHUP does end one with 0, as a clean shutdown. |

## Not tried

- What a program with stolen node or publisher credentials can do: false status and scheduling messages, floods of reports, and a second history. [The threat model](../docs/security.md#threat-model) grants these, and no such program was written.
- A simulated run of 1 TB, `service/greedy` with a queue of 100 ms, and a tracker's memory for many servers times many channels.
