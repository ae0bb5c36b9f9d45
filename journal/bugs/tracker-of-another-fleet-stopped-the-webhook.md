# A tracker of another fleet stopped the webhook

**Found by.** A model, as an independent tester, with real processes.

**How it showed.** The host of the member with the lowest address ran a tracker of another fleet, with the same credentials. The webhook received nothing more, and the audit log gained that fleet's events.

**Cause.** A member trusted every page from another member's address. A tracker without a group also claimed the deliveries, which it never makes.

**Fix.** A page names its fleet, and one of another fleet counts as no answer, though not as a silent leader: with that first attempt, no member posted. A tracker that is no member claims no deliveries.

**Cost.** A page has a new field. One of an earlier version lacks it, and is still accepted.

**Tests.** `TestPageOfAnotherFleetIsRefused`, `TestLeaderOfAnotherFleetCutsNoMemberOff`, `TestTrackerOutsideAGroupLeavesTheWebhookToAMember`.
