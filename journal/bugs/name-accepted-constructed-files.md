# A name accepted files that were constructed to have its fingerprint

**Found by.** A model, by reading; two files of 16 KiB then reproduced it.

**How it showed.** Once v1 had left the recent releases, `publish --stage --name v1` accepted other files.

**Cause.** The name kept a 64-bit sum over XXH3. Both the hash and the sum can be attacked.

**Fix.** `publish` also computes a [tree digest](../../docs/formats/manifest.md#tree-digests) over the BLAKE3 of each file, and the name keeps 64 bits of its hash, salted with 96 bits of the manifest digest. The salt depends on the first tree, so other files take a search of 2⁶⁴ hashes rather than 2³².
A publication must pass that check even if it has the stored prefix of the manifest digest. Stored releases, whose tree digest no record has, are compared by 29 bits of the fingerprint.

**Other options.** Nodes of `57610f4` refuse a record with a third fingerprint algorithm, and a publisher's record with a third entry for a name. So the hash is in the two existing entries.

**Cost.** A second BLAKE3 of the source in `publish`, and of each file that the origin reads for `--base`. With `--base` and a name that has a tree digest, the origin reads every kept file.
A command of `57610f4` refuses a new name's own files if their cuts differ and the name has left the recent releases.

**Open.** Names that earlier versions have bound keep their fingerprint. So does the name of a release that keeps most of its `--base`, since nobody reads the kept files. Reading them would add one read of the release, and a round trip for each file, to every urgent fix.
A multiset hash on an elliptic curve could be derived from the base's, but needs 33 bytes in each release of the record. A publisher of `57610f4` drops that field from the other channels, and its record is then refused. The origin could store that value instead, which was not built.

**Tests.** `TestContentHashDistinguishesConstructedFiles`, `TestNameRefusesFilesThatWereConstructedToHaveItsFingerprint`, `TestNameComparesTheFilesOfABaseByTheirDigests`, `TestTreeBindingUsesTheKeysOfAFingerprintBinding`; expected failure: `TestNameFromABaseRefusesFilesThatWereConstructedToHaveItsFingerprint`.
