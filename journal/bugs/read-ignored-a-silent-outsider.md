# A read ignored a slow tracker of another fleet

**Found by.** A model, as an independent tester.

**How it showed.** `releases` listed the trackers of two fleets, of which one was suspended. It showed the other's fleet without a word.

**Cause.** A tracker outside the group is awaited for 3 s, and then was dropped.

**Fix.** Reads and commands are refused, and name that tracker. A first fix had only warned.

**Regression.** A later tester listed two names of one member and a second name of another, which then lost power. The client counted answers, took the group for whole, and refused `rollback`. It now counts processes, and only those that reach every member. After `trackers remove` of the dead member, its second name was refused too, since only its member address counted as a former member.

**Second fix.** While a member was down, or a record had a former one, any silent address passed with a warning, since it might be a second name of that member. The log now holds the last 256 addresses at which members have been called. A silent address passes only if it is one of those, a present or former member, or resolves to a member's address.

**Cost and limits.** A listed host that is off, and is no member, blocks commands until it leaves `--tracker`. So does an address of a dead member behind address translation that nobody had used before.

**Tests.** `TestReadFailsBesideASilentTrackerOutsideTheGroup`, `TestReadFailsBesideASilentOutsiderWhileAMemberIsDown`, `TestSilentAddressOfAMemberBlocksNoCommand`, `TestSilentAliasOfAMemberBlocksNoCommand`.
