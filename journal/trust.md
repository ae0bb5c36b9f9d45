# Key rotation and revocation

## Problem

A signing key must be replaceable without stopping the fleet. Three cases make that hard:

1. A server was offline through several rotations, or is installed later from the original `DIR/node`.
2. A stolen key signs sequence number 2^64 − 1, above which no record fits.
3. A stolen key signs a record that revokes the legitimate operator, or drops earlier revocations.

## Options

These were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| A list of trusted keys in the node directory | Every rotation copies a file to every server, and an offline server misses it |
| Each key signs its successor | A node needs the whole chain, not only the newest record. A thief can also name a successor, and nothing tells the two apart |
| Limit the jump between sequence numbers | Validity would depend on what a node has seen, so nodes would disagree. A server that was offline could not catch up |
| The authority certifies each key with a generation, which leads the order | Chosen |

With the generation first in the position, rotation, revocation of the old key and recovery from a huge sequence
number are one operation. Verification needs no state and no clock. The costs: each record carries a certificate,
and removing one of several operators means new credentials for the others.

Releases carry positions too, and a server never activates below its last one. A thief could therefore block a server
for good with a release of a future generation, so a release's position must not exceed its record's.

One operator key both authenticates TLS connections and signs records, so a rotation also ends the old key's access
to releases. The two signature inputs cannot collide: TLS 1.3's starts with 64 spaces, DSSE's with `DSSEv1`.

Node certificates are revoked by an X.509 list that the authority signs, not the signing key; otherwise a thief could
revoke every node. A node keeps the union of the lists it has accepted, so lists need no order of their own.

## Mistakes found on the way

- **JSON envelopes.** The first version used the standard JSON form. Each record crosses each uplink once per agent,
  base64 adds a third, and it shifts repeated bytes so that compression against the previous record finds little.
  A record with five releases is 893 bytes in binary (measured: `internal/format/record/testdata/v1.record`).
  The DSSE envelope document permits other encodings, though it recommends only JSON.
- **Unsigned padding.** The ledger first stored envelopes as received. Any relaying node could add unknown protobuf
  fields up to the size limit, which every other node would store and forward. `Verify` now re-encodes the envelope.
- **Damage that looks like another fleet.** A flipped bit in the only stored record's certificate read as "another
  fleet's data directory", which stops the node. A foreign record now counts only if it matches its own certificate.
- **Rotating from a backup.** "Own generation plus one" can be at or below the fleet's generation, and the backup's
  certificate is already refused, so it cannot ask. `rotate-key` reads the generation with a certificate that exists only in memory.

## Not solved

- The authority key cannot be rotated. Losing it to an attacker means a new fleet.
- A node with an empty disk trusts a revoked key until it receives a newer record.
- `init` leaves the authority key beside the signing key, as the command-line contract requires. Recovery from a
  stolen operator directory works only if the authority key was moved out of it.
