# Dropped response bodies failed a publication at once

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** A store closed each connection after the headers for one second. `publish` failed after 0.1 s.

**Cause.** A response without a byte was repeated five times without a delay, outside the timeout for outages.

**Fix.** It is repeated every 0.5 s, until no byte has arrived for a minute.

**Cost and limits.** A store that never sends a body fails the command a minute later.

**Tests.** `TestReadOutlastsResponsesWithoutABody` failed before the fix.
