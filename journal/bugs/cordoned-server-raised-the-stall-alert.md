# A cordoned server raised `RackswarmChannelStalled`

**Found by.** A model, as an independent tester.

**How it showed.** A channel's only server was cordoned and stopped. The channel was `stalled`, and the alert fired.

**Cause.** `findFault` reported that no server is reachable, although all were cordoned.

**Fix.** That condition needs a server that is not cordoned.

**Tests.** `TestCordonedServersStallNoRollout`.
