# TLS transport

Pieces between nodes now travel [beside TLS](fast-path.md). The batching below serves all other traffic.

## Problem

Every piece is encrypted once and decrypted once per hop. `crypto/tls` makes one socket write per 16 KiB record,
so a 64 KiB piece costs at least four system calls and as many chances to wake the receiver.

## Measurements

Loopback, 64 KiB writes, both ends in one process with `GOMAXPROCS=2`, on a shared 32-core AMD EPYC at a load average of 27.
Each cell is the CPU time of both ends per piece, in microseconds, for three alternating runs (measured).

| Variant | Streaming | Request and response |
|---|---|---|
| One socket write per record | 118, 137, 142 | 111, 96, 109 |
| Records joined in a pooled buffer (chosen) | 103, 114, 107 | 75, 99, 82 |
| The same with a 128 KiB read buffer | not run | 93, 93, 89 |

The streaming column is `go test ./internal/service/transport -run '^$' -bench WritePiece -cpu 2`. The other came from a
temporary variant in which the receiver acknowledges each piece.

- Joining records saves about a fifth of the CPU time, by the medians. An earlier run that read only wall time
  showed the opposite (75 to 86 µs joined, 69 to 76 µs not). It was not alternated, and the machine's load was changing.
- A read buffer gained nothing measurable, and would hold memory for every idle connection. It was dropped.
- A batch is at most 256 KiB, and its buffer comes from a pool, so an idle connection holds none.

## Key exchange

| Key exchange | Handshake bytes, both directions | Time for both ends on one core |
|---|---|---|
| X25519 with ML-KEM-768, Go's default (chosen) | 3,737 | 1.13 ms |
| X25519 only | 1,417 | 0.78 ms |

One run each (measured). The hybrid stays: recorded traffic holds model weights that remain valuable for years,
and connections are reused. `GODEBUG=tlsmlkem=0` measures the alternative without a rebuild.

## Assumptions checked against documentation

| Source | Statement | Consequence |
|---|---|---|
| `tls.Config` | `VerifyConnection` runs for every connection, whatever `InsecureSkipVerify` and `ClientAuth` are | It is the single place that checks a peer. A test shows that a copied certificate without its key still fails |
| `tls.Conn.SetWriteDeadline` | A timed-out write corrupts the TLS state | A batch is flushed after TLS has reported success, so the batching layer keeps its own permanent error |
| `x509.Certificate.CheckSignatureFrom` | It is not a path verifier | Enough for an authority without intermediates; validity and role are checked separately |
| `protodelim.UnmarshalOptions` | A `MaxSize` of 0 means 4 MiB | `ReadMessage` requires a positive limit |
| DSSE protocol 1.0.0 | Verify the signature, then parse the payload | One deviation: the payload is parsed first, under the size limit, to obtain the signer's certificate. No other field is used before the check |

Two more are checked by tests: an accepted socket inherits the listener's DSCP mark, and a TLS 1.3 client learns
that its certificate was refused only on its first read.
