# The fleet's keys passed in allowed archives, in base64 archives and in a base

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The authority's key reached servers in an LZMA archive that `--allow-secret` named, as the first refusal suggested; in a ZIP archive in base64; and in a file that `--base` kept from an earlier version's release, if the file was large or lacked an archive's extension.

**Cause.** An unsearchable archive had the same error as a foreign secret, so the flag waived both. Only gzip was sought in base64, and only at the start of a file or of a script's line. The files of a base were selected by name, within 32 MiB.

**Fix.** LZMA, LZ4, Debian packages and zstd with a long window are now decoded. In an allowed 7-Zip, lzip, SquashFS, RPM or Git file, the compressed streams are sought and searched without parsing the format. Every base64 value in a text is tested for every archive's signature. Another model then found a plain tar archive after a script, and a ZIP archive after a split marker; both are searched. An encrypted ZIP member needs `--allow-secret`. A base's archives and key files of any size, and its 100 smallest other files, are searched, unless its release has `is_searched`. The first version took a fingerprint for that mark; a model that tested it showed that some fixes have none, so that the next one downloaded its base (`TestFixDoesNotReadABaseThatWasSearched`). Refusing every unsearchable archive without an override was built and undone: a model that tested it showed that a release with a 7-Zip file could no longer be published, nor fixed with `--base`.

**Cost and limits.** RAR and `compress` got decoders later (`TestFleetKeyIsFoundInAnAllowedUnsearchableArchive`). A key still passed in the rarer methods and later blocks of 7-Zip, ZIP and SquashFS. A library now decodes 7-Zip (`TestFleetKeyIsFoundInALaterStreamOfAnAllowedSevenZipArchive`), and [a stream without a decoder](../secret-scan.md#what-no-search-can-find) is refused despite the flag (`TestAllowedArchiveWithoutADecoderIsRefused`). A SquashFS image must therefore be unpacked, but `--base` still keeps one that is published. An allowed archive is now decompressed before anything is sent. `--base` of an earlier version's release reads those files from the origin, one after another. Reading every file was built and undone: a model that tested it measured 43 s for a fix of 1,000 files that had taken 1 s. Two things are left unread to keep one pass over large files: the uncompressed bulk of such a base after its first 32 MiB, and a base64 archive that starts after the first 8 KiB of an uncompressed text above 2 MiB. A model's dry runs also accepted a key in base64 that is wrapped narrowly, and a compressed one after an ELF program, in an ar archive, and in zlib with a small window. Those were not tried: they need a second read of every library, or signatures that ordinary text has. [Three more](fleet-key-in-utf16-was-published.md) are fixed. No scan can find an encrypted key, since it cannot tell one from weights.

**Tests.** `TestAllowedArchivesAreSearchedForTheFleetsKeys`, `TestAllowedUnparsedArchivesAreSearchedForTheFleetsKeys` and `TestFilesOfAnUncheckedBaseAreChecked`. The first two fail without the fix.
