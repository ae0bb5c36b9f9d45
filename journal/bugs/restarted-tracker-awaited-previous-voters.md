# A restarted tracker awaited the previous voters

**Found by.** A model, as an independent tester.

**How it showed.** A fleet had grown from one server, whose host was later switched off. After a restart of the tracker, every command was `unknown`.

**Cause.** Only the memory of one tracker said that the previous voters had stored their replacement. The record kept them until a second operator's command.

**Fix.** A command that has changed the voters commits a second record without the previous ones. A file on the tracker would not reach other members, or survive its disk.

**Cost and limits.** Such a command takes one more round. If it is interrupted between the records, it takes another command, or `remove-node`, to drop them.

**Tests.** `TestRestartedTrackerDoesNotAwaitPreviousVoters`.
