# A read ignored a slow tracker of another fleet

**Found by.** A model, as an independent tester.

**How it showed.** `releases` listed the trackers of two fleets, of which one was suspended. It showed the other's fleet without a word.

**Cause.** A tracker outside the group is awaited for 3 s, and then was dropped.

**Fix.** Reads and commands are refused, and name that tracker. A first fix had only warned.

**Regression.** A later tester listed two names of one member and a second name of another, which then lost power. The client counted answers, took the group for whole, and refused `rollback`. It now counts processes, and only those that reach every member. After `trackers remove` of the dead member, its second name was refused too, since only its member address counted as a former member.

**Cost and limits.** A listed host that is off, and is no member, blocks commands until it leaves `--tracker`. If the last 512 records have a former member, any address causes only a warning, or removing a dead one would block the next rollback.
So does any address while a member is down. A tracker of another fleet and a second name of that member are both silent, and reads and commands must survive the loss of a member.

**Tests.** `TestReadFailsBesideASilentTrackerOutsideTheGroup`, `TestSilentFormerMemberBlocksNoCommand`, `TestMemberWithTwoListedNamesHidesNoAbsentMember`. `TestReadNamesASilentTrackerThatMayBeAnAbsentMember` is an expected failure.
