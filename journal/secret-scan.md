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
