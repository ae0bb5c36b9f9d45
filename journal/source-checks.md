# Refusing a source that is a mistake

## Problem

`publish .` after `init fleet` put the authority's key on every server, mode 0444. A token in `.git/config`, an LFS pointer named
`model.safetensors` and a release of 0 bytes were all activated.

## Keys

Searching for the operator's own key bytes was the first idea. It misses an authority key that is kept elsewhere, and every certificate issued to a host.
Refusing every private key would block a release that ships a library's test keys, with no override. But all our keys are Ed25519 in PKCS #8,
which starts with 16 constant bytes, or 21 in base64. So the scan finds any such key, derives its public key, and refuses it if that is known
or is in a nearby certificate from the fleet's authority.

Publication streams, so the check sits in the reader through which every source byte passes. It also reads 64 bytes around both ends of a read:
otherwise the first half of a key could leave in one piece before the next is checked. The first 8 KiB of each file are read before anything is sent,
since small files are sent last.

Measured per core on a busy machine, where SHA-256 ran at 1.2 GB/s:

| Search | Random bytes | ASCII digits |
|---|---|---|
| `bytes.Index` for each prefix | 5.4 GB/s | 1.6 GB/s |
| One table lookup per 8 bytes | 5.2 | 5.0 |
| The same, unrolled four times | 7.9 | 8.2 |

Decompressing every archive would cost more than the publication, so [only its start is searched](fault-search.md#choices).

## Incomplete files

A file is called truncated only if its format is recognized by content and the header demands more bytes. A name alone proves nothing,
except for an empty file or a web page. Two rules were narrowed to avoid false refusals:

- Downloading `*.json` and `*.safetensors` from a repository leaves `pytorch_model.bin.index.json` without any shard. An index is ignored if
  all its shards are absent and the directory has weights in another format.
- `NNNNN-of-NNNNN` in a name requires the other shards only for GGUF, which has no index. Data sets are often shipped in part.
