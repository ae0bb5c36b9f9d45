# An upgrade of the Debian package stopped at a prompt

**Found by.** A tester, which is a model, under systemd in a container.

**How it showed.** An unattended upgrade from `57610f4` failed with `end of file on stdin at conffile prompt`, and restarted no unit.

**Cause.** `rackswarm.toml` was a conffile, which every node edits, and three of its comments had changed. The check under systemd upgrades between two builds of one commit.

**Fix.** The package has the example under `/usr/share/rackswarm`, and copies it if the configuration is missing. A purge deletes the copy, as before.

**Tests.** `TestPackageKeepsAnEditedConfigurationUntilItsPurge`. The copy first broke `TestMaintainerScriptsSucceedWhenUnitsFail`, which now substitutes both directories and keeps its assertions.
`packaging/check.sh` requires a package without conffiles. The tester's script, which upgrades from `57610f4` in a temporary root, passes.

**Cost.** An unedited configuration no longer receives new comments.
