# Secrets in a source

## Problem

A release is readable on every server. The first scan knew only the fleet's keys, and stopped after 16 MiB of a compressed file, so `authority.key` behind 17 MiB of a `.tgz` was published, as was any `.env`.

## Options

| Option | Result |
|---|---|
| A larger limit | The same fault at another offset |
| Scan during the upload, and refuse the commit | Pieces spread before the commit, so the key would be on every disk |
| Let each read wait for a scan that runs ahead of it | It would hide the scan's time, but the samples for a delta read the end of a file first, and so wait for all of it. Not built. |
| **Decompress everything before the first byte is sent** | A compressed file delays the start by one decompression on one core. Of other files, only headers are read in advance. |

Uncompressed bytes are searched as they are read, with one table look-up per 8 bytes for all five markers: 6.8 GB/s per core (measured).
A ZIP inside a compressed stream is followed by its local headers, since its central directory may come after gigabytes.
What cannot be searched (7-Zip, RAR, LZ4, more than 16 levels) is refused, because a pass would be a guess.

Tokens are searched only in files of up to 64 KiB, by formats with a fixed prefix and length. A test of entropy was rejected without a trial: weights and vocabularies would fail it.

An independent review passed the key through xz with a filter, which the library reports like a malformed file, and through zlib, concatenated ZIP files, a ZIP after a script, and a V7 tar.
Errors of the xz and zstd decoders now refuse the file, and the other forms are searched. Encrypted content, and formats without a magic number, remain invisible.

## What no search can find

No search can both accept model weights and refuse every encoding of a key. Take any accepted file `W`, and a key `K`. With the pad `W xor K`, the first bytes of `W` are a one-time-pad encryption of `K`.
The search sees the same bytes whether or not someone holds that pad, so it would have to refuse every file. For a practical cipher, a search that told an encrypted key from other encrypted data would break the cipher.
An unknown encoding is the same case, with its decoder in place of the pad. So the search guards against mistakes, and its coverage is a list of formats.

That argument does not cover a known format without a decoder. `--allow-secret` once published such a file unread. It is now refused with that flag too, and decoders keep the refusal rare:

| Format | State |
|---|---|
| RAR | Decoded by `rardecode`, except encrypted members. An error of the decoder refuses the file. Tested on a generated RAR 5 archive, not on the output of `rar`. |
| `compress` | Decoded in 90 lines, since the standard library has only GIF's variant. Tested against `compress` itself, and fuzzed. |
| 7-Zip | Decoded by `bodgit/sevenzip`, and tested on the output of `7zz`. A nested or small archive is first copied to an unlinked temporary file. Deflate64, rare filters and damaged archives are refused. Decoding only the first LZMA stream had missed the key with 6 of 8 option sets. |
| ZIP with LZMA, Deflate64 or PPMd, or in segments; xz with a filter that the library lacks | Refused. No decoder was tried. |
| SquashFS | Refused. A search for its compressed blocks cannot show that it has found all, and LZO and LZ4 blocks have no magic number. No parser was tried. |

A file of an earlier version's `--base` is on the fleet's origin already, so a search can only reveal that leak. Reading all of them took 43 s for a fix that needs 1 s.
