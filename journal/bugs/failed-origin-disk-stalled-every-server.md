# An origin with a failed disk stalled every full server

**Found by.** A model, as an independent tester.

**How it showed.** The origin's volume turned read-only. Every server that needed the space of a release which its switch expires stayed at `disk is full`. With the origin killed instead, all switched.

**Cause.** An origin with an unusable disk reported every release as needed for a refill, but leased only those that it lacked. So each server required a leased copy on another, and none had one.

**Fix.** One predicate selects both the needed and the leased releases, and it requires that the origin lacks the release.

**Cost.** As beside a silent origin, servers evict a release that their own `--retain-releases` expires, although the origin's copy may be lost.

**Tests.** `TestFullServersEvictWhatTheirSwitchExpiresBesideAnOriginWithAFailedDisk`.
