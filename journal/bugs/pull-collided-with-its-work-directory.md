# A release with `.rackswarm-pull` collided with the work directory of `pull`

**Found by.** A model, testing the unchanged binary as separate processes.

**How it showed.** The pull of such a release failed after the download, and left an output directory that no later pull could use.

**Cause.** `pull` took the entry for its own work directory.

**Fix.** It refuses the release once it has the manifest, before it writes or deletes a file.

**Cost.** Such a release must be published again with `--exclude .rackswarm-pull` to be pulled. Agents are not affected.

**Test.** `TestPullRefusesAReleaseThatContainsItsWorkDirectory`.
