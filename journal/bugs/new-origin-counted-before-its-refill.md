# A new origin counted before it could replace the old one

**Found by.** A model, as an independent tester.

**How it showed.** `releases` counted a new origin that lacked a variant which no server selected, and `/readyz` succeeded before any rollback release was refilled. Retiring the old origin on either sign lost those.

**Cause.** The count was the condition of `rollback`, which needs only the selected variants. Readiness covered only the catch-up and the disk.

**Fix.** An origin counts once it has every variant that any node has reported. `/readyz` fails after each start until a survey of the other nodes finds no retained release that the origin lacks and that fits. A silent origin counts as a possible holder.

**Rejected.** To keep checking afterwards: every publication would make all other origins unready at once. To wait for the refill loop alone: it does not run during a pause, so a complete origin would stay unready after a restart.

**Cost.** A rolling replacement takes one download of every retained release for each origin, and waits during a pause. An origin that lacks a release stays unready while another origin is down and not removed.

**Tests.** `TestOriginCountsAsAHolderOnlyWithEveryVariant` and `TestNewOriginIsReadyOnlyWithTheRollbackReleases`.
