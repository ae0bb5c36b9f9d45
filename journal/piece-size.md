# Keeping a file's cuts when the release changes

## Problem

Pieces are reused only between files that are cut alike. The piece size was chosen per release, from its size and from the one preceding release.
After 2.1 GiB, a 520 MiB model and a staged 1 kB release, a one-byte change to the model was 100% new. Channels make that ordinary: one file
can be in a small release and a large one. New parsers also change the cuts of files that fleets already hold.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| One size for everything | 60 GB in 64 KiB pieces is 915,000 pieces. 100 MB in 1 MiB pieces is 100 pieces for 480 servers. |
| A function of the file's size or of the offset | It needs no history, but a file that crosses a threshold is sent again, and 1 TB in 4 MB files exceeds the piece limit. Held files would be cut anew once. |
| One size per release, from the most similar earlier release | It loses the smaller part of a release that combines two others. |
| Inherit by path | It misses renames, and gives a 60 GB `model.bin` the pieces of a 1 MB smoke test. |
| Leave it to deltas | They have one base, and do not cover the upload to the origin. |

## Choice

Per file, by evidence. The candidates are today's rules at each piece size that the retained manifests use, and the exact cuts of an earlier file
of equal size. Eight evenly spaced pieces of each are hashed and looked up, and the candidate with most hits wins. Copying exact cuts means that no
code for earlier rules is kept. Ties go to the most relevant release, so equal content gets an equal manifest within a fleet.

A fleet with one piece size has one candidate per file, and reads no sample. Otherwise a file costs up to 8 pieces per candidate before streaming starts.

What it does not do:

- A file of which less than about an eighth is unchanged may show no hit. It keeps its path's piece size if that is within a factor of 4 of the default.
- A GGUF or `.nemo` file that is held with fixed cuts keeps them through edits in place. The first edit that shifts it cuts it anew, once.
- Pieces of one repeated byte are no evidence, since unrelated files share them. Without that rule, padding would pin a large file to a small piece size.

## Check against the first release

A fleet of the first release received 45 MB in six formats, written by their own libraries, and was then upgraded in place (measured, one server).

| Next publication | Reused | Crosses an uplink |
|---|---|---|
| The same files | 45 MB | 0 |
| One value changed in each file | 44 MB | 22 kB |
| One row added to each file, which cuts the GGUF, `.nemo`, `.npz` and ONNX data files anew | 14 MB | 111 kB, as deltas |
| Another row | 44 MB | 47 kB |
