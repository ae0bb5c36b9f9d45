# A publisher evicted the last copies of another channel

**Found by.** A model, as an independent tester, on separate processes of the unchanged program.

**Symptom.** `publish --channel sandbox --allow-eviction` with publisher credentials deleted two rollback releases of `default`.

**Cause.** The origin applied the flag to every channel, whatever the credentials. A second origin evicted any rollback release for a committed one.

**Fix.** The consent of a publisher covers the releases that only its channel retains; that of an operator covers all. For a committed release, an origin evicts only what another node has reread and pinned, or what another origin reports as evicted with consent.

**Cost.** A second origin that has only last copies stays at `disk is full`, and lacks the new release, until an operator makes space. It learns of a consent only while the first origin has not restarted.

**Not done.** A field in the record would outlast that restart, but needs a new record version.

**Tests.** `TestPublisherEvictsNoReleaseOfAnotherChannel`, `TestConsentForOneChannelEvictsOnlyWhatNoOtherRetains`, `TestCommittedReleaseEvictsOnlyWhatOtherNodesConfirm`, `TestSecondOriginFollowsTheConsentThatTheFirstHasReceived`
