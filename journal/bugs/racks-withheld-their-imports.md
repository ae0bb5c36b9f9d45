# Two racks waited for each other's imports for good

**Found by.** A model, with a random search in the simulator for faults that never end.

**How it showed.** During a delta rollout, the disks of the base's holders became full in two racks. The servers without the base stopped at 64% to 93%, with the reason `waiting for its turn behind other transfers`.

Three runs of real processes did not stall; any new choice of sources would end it.

**Cause.** A rack's sources are its preferred members, and any other that holds further pieces when they are chosen. Here the preferred ones no longer downloaded, and the importers had nothing more at that moment. So neither rack exported its new pieces, and the site asked for none, since it held them all.

**Fix.** Every importer is a source, unless more preferred sources already hold the whole release.

**Cost.** None: in a healthy rack, the importers are the preferred members.

**Test.** `TestRacksWithFullDisksPassOnTheirImports`, whose delta case timed out before the fix.
