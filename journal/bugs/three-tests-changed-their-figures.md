# Three tests changed their expectation without a recorded reason

**Found by.** A model, reading the history of the tests.

**Cause.** Each followed a change of the product. They were compared with that change, and stay as they are.

| Test | Change | Why it is right |
|---|---|---|
| `TestOnlyLeasedFetchIsClampedAndProbed` | The limit of the clamp rose from 128 to 192 KiB. | `f26436f1` had raised the least window from 1.125 to 2.125 segments, from which TCP acknowledges without waiting for the reader. A window grows by whole segments, so either limit admits only the least one. It is 139,151 bytes on loopback. |
| `TestRackKeepsAShareBesideAGreedyFlow` | The expected share rose from 0.40 to 0.45, with the same tolerance of 0.1. | Since `3ca86d17`, a standing queue repeats the probe. The six cases have 0.42 to 0.503, so the lower limit is stricter than before, and the upper one is looser. Real processes took 2.6 to 3.2 floors, which is about a third. [The manual](../../docs/networks.md) said only that, and now says a third to a half. |
| `TestFleetIsUpgradedWhileItRuns` | With one of two agents upgraded, the first command is refused. It used to succeed. | The new group must hear more than half of the servers, since the others may hold a record that no tracker has. The changelog has that step. `TestFirstCommandNeedsOnlyAMajorityOfUpgradedServers` keeps the earlier assertions with two of three, and `TestUpgradedTrackerServesAgentsOfTheFirstVersion` is the expected failure for the refused agent. |

**Cost.** None.
