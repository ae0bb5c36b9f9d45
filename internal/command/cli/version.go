package cli

import "runtime/debug"

// version is set by release builds with -ldflags "-X rackswarm/internal/command/cli.version=VERSION".
var version string

// getVersion returns the release version, or else the module version that the
// Go toolchain derived from version control.
func getVersion() string {
	if version != "" {
		return version
	}
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
