# `pull` lost its cap or its holders when its sources changed

**Found by.** A tester, which is a model. `57610f4` has it too.

**How it showed.** When the tracker lost the nodes, a pull ran at the link's full rate, or stalled beside working holders. When a holder started in its own rack, the other rack sent 125 MB in 7 s under a cap of 2 MB/s.

**Cause.** The cap followed the selected sources, but sessions outlast that selection. The selection dropped each holder that the trackers did not reach.

**Fix.** The cap covers every location that has been a source. A source that the trackers have lost stays until a stall. A first attempt kept the cap only while there was no source, and missed the second case.
The next one added more distant holders beside a kept one, whose cap then lasted; a second tester found that. A kept source now counts in the distances.
The stall that dropped it then admitted two distances, and a third tester saw a pull cross a capped site link after the holder in its rack had stopped. A fourth saw that after a power loss, if the stall preceded the trackers' timeout. A distance whose sources are dropped now reduces the number of admitted ones.

**Tests.** `TestSourceThatTheTrackersHaveLostStaysUntilAStallAndKeepsItsCap`, `TestStallThatDropsALostSourceAdmitsOneDistance`.

**Cost.** A pull that has used another rack stays capped when a holder appears in its own. One whose nearest holders have all died waits 5 s for the next.
