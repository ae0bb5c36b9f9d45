# A replaced key changes a cut-off site

**Found by.** A model, by reading the manual; another model then reproduced it on the unchanged binary.

**How it showed.** A site was cut off during `rotate-key`. The earlier key then recovered that site's tracker and published there, and the rotation had said nothing.

**Cause.** The site has the same inputs as in a partition without a rotation, in which that recovery must work.

**Fix.** A successful rotation is on half of the servers, which refuse a recovery by the earlier key. So trackers commit no publication with a key from before a recovery until half of the servers have stored that recovery. `rotate-key` and `certificate revoke` also name the unreachable nodes and members.

**Rejected or failed.** On paper: records that expire would stop every isolated site, and need clocks that agree. Refusing the recovery itself, or every command after it, would deny an urgent `rollback` to the survivors of a real loss, who have the same inputs. Ignoring `remove-node` would keep those survivors from publishing a fix without the authority key.

**Cost and limits.** After the loss of most servers and trackers, `publish` needs `remove-node` or `trackers recover --rotate-key` first. The replaced key can still select earlier releases and change settings on the cut-off site. A site with exactly half of the servers is not protected, and neither is one whose operator removes the absent servers. No fix can close that: until a message crosses the cut, the site behaves as it would without the rotation.

**Second fix.** Two of the rejected options were taken after all, since the survivors of a real loss can have the authority key. A recovery without a majority of the members needs that key, and the refusal then covers every change ([fleet-identity.md](../fleet-identity.md#a-replaced-key-in-a-cut-off-site)). The limits above now apply only to a holder of the authority key.

**Third fix.** A program could still pass a record that it had signed with the replaced key to a cut-off node or tracker. Records are now [adopted only from holders of node credentials](../commit-evidence.md). No system with the fleet's recovery promises can stop a thief who has those too.

**Tests.** `TestReplacedKeyCannotChangeASiteThatMissedTheRotation` requires the warning, and the refusal of the recovery, the publication and the rollback. `TestNodeRefusesARecordThatNoTrackerHasCommitted` tries the paths around the consensus, and `TestOriginTakesNoRecordFromAnOperator` the upload. Both fail without the third fix.
