# A compromised node is trusted for its status and its load

**Found by.** A model, reading this journal. It asked whether these admissions break a promise. No code changed, and no attack was run.

Each needs stolen credentials, and [the threat model](../../docs/security.md#threat-model) grants it to their holder. None makes another node activate wrong bytes or an older release, and `certificate revoke` ends each.

| What the holder can do | Evidence | Why it stays |
|---|---|---|
| Satisfy `--wait` with a false status | The agents of `test/lab/trackerload` hold no byte, and count as active. | A node that holds a release and runs it sends the same messages as one that holds it and does not. A proof of possession would not show an activation, so no protocol helps. |
| Claim a scheduler's role, or exceed a cap | [By reading](unsigned-scheduling-messages.md) | A host can fill its own links without this program. |
| Use up the 50,000 names, or displace and delay large reports | `TestNodeAboveTheMemberLimitIsRefused` shows the first. The others are [by reading](node-messages-had-no-memory-bound.md). | Only the shared certificate may use any name. One that `certificate issue` has made for a host has its own names. The effect is a delay. |
| Start a second history, with a publisher's key as well | [By reading](../publisher-scope.md) | The fleet reports it, no other channel changes, and a recovery ends it. |

A tracker's audit log in memory is no leak: [a full one](../events.md) was measured at 155 MB, and the manual states that bound.
