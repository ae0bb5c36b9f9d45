# A recreated channel reloaded its removed release

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** After `remove-channel`, the next upload to that channel made a server with a matching pattern run the hook of the removed release.

**Cause.** A process that had started with an empty or restored disk treated the channel's state as a backup each time that it opened it.

**Fix.** It does so only the first time.

**Cost and limits.** The process keeps the name of each removed channel.

**Tests.** `TestRecreatedChannelRepeatsNoHookOfItsRemovedRelease` failed before the fix.
