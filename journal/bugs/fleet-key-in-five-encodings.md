# The key of the fleet was published in five encodings

**Found by.** A model, as an independent tester, with real processes.

**Symptom.** `authority.key` reached a server in base64 of 16 columns, in gzip after an ELF program or in an ar archive, in zlib with a small window, and in a base64 ZIP archive inside a large text.

**Cause.** Line breaks split every marker, those containers and zlib headers were unknown, and only the start of a large text was searched for archives.

**Fix.** A text is also searched without its line breaks, whatever its size. Every ar archive is parsed, and so is what follows the section headers of a program. Any zlib header counts if valid data follows it.

**Cost.** Each text and static library is read once more before the upload. One core searched 100 MB of n-grams in 1.0 s, and 113 MB of JSON lines with digests in 2.6 s, on a busy machine. An archive in base64 lines under 32 characters is still not decoded.

**Tests.** `TestFleetKeyIsFoundInUnmarkedEncodings`.
