# Dropped packets made `rollback` skip its reread

**Found by.** A model, as an independent tester.

**How it showed.** Behind a firewall that drops the operator's packets to servers, `rollback` committed a release of which every copy was damaged. By the same cause, a holder that was cut off could delay a rollback for minutes.

**Cause.** The direct request used up the deadline that it shared with the forwarded one, and nothing distinguished a silent holder from one that was reading.

**Fix.** The requester probes the node each second during the reread, and gives up after 5 s without an answer. A forwarding origin does the same. The deadline allows for those 5 s.

**Cost and limits.** A holder that is too loaded to answer for 5 s is skipped.

**Tests.** `TestRereadEndsSoonAfterItsNodeStopsAnswering`.
