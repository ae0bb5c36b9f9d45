# A source below a directory that cannot be searched was refused

**Found by.** A model, as an independent tester of the check for unfinished Orbax checkpoints, which caused it.

**How it showed.** With a relative source that has a symbolic link, in a working directory below `/root`, another user's `publish` failed with `permission denied` for a file that does not exist.

**Cause.** The check looks for a checkpoint's metadata in every ancestor, and returned every error but an absent file.

**Fix.** A directory that cannot be searched is no checkpoint.

**Cost.** A part of an unfinished checkpoint is accepted if the user cannot search the directory of its metadata.

**Test.** `TestDirectoryThatCannotBeSearchedIsNoCheckpoint`.
