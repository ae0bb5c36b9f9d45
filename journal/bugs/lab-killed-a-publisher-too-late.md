# The lab killed a publisher only after its commit

**Found by.** A model, from one failure on a heavily loaded machine.

**How it showed.** In `faults/publish-killed`, the step that requires no activation after a partial upload saw one. The logs show that the upload had ended and was committed, so the product was right.

**Cause.** The kill was due at 30% of an upload of 3.4 s. The servers had downloaded at their full rate throughout, so the lab was over 2 s late. Each of its polls makes a netlink request for every link, and other labs were creating and removing namespaces; that this delayed it is inferred.

**Fix.** The upload takes five times as long, so the kill may be 11 s late. The assertions are the same. The lab has no step that holds an upload at a byte count, so this remains a margin and no guarantee.

**Cost.** The upload lasts 17 s instead of 3.4 s.

**Test.** That scenario.
