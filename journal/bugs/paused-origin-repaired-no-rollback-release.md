# A pause kept an origin from repairing a rollback release

**Found by.** A model, as an independent tester.

**How it showed.** A restarted origin found a damaged piece during a pause, did not repair it, and failed `/readyz`.

**Cause.** Such a repair is a refill, and a pause or a publication delayed every refill.

**Fix.** Neither delays the refill of a release that was complete, and that the origin has not deleted.

**Cost and limits.** If an origin evicts a release, refills a part of it and restarts, it takes the rest for a repair.

**Tests.** `TestPausedOriginRepairsARollbackRelease`.
