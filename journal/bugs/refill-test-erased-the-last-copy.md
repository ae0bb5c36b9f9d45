# The test of an origin's refill erased the last copy of a piece

**Found by.** CI, in one run.

**How it showed.** In `TestOriginRefillsDamagedPiecesFromFleet`, `rollback v1 --wait` ended with `its last holder was lost`.

**Cause.** The test erased the only server once the origin's packs took 4 MiB. The release is 4 MiB and an 11-byte `config.json`, and pieces arrive in any order. Polling every 0.1 ms, a model saw the failure in 1 of 40 runs. In that run, and no other, the packs lacked `config.json`. So the command's answer was true.

**Fix.** The test waits until the packs contain the bytes of every piece. `TestOriginRecoversFromDeletedPieceStore` and `TestPauseDelaysNoRepairOfAnOrigin` had the same wait. The product is unchanged.
