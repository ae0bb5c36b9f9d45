package cli

import "github.com/alecthomas/kong"

// rootCommand is the grammar of the command line. Each command is a struct in
// its own file, with the method
//
//	Run(ctx context.Context, environment *environment) error
type rootCommand struct {
	logFlags

	Config  string           `help:"Read flag values from this TOML file." placeholder:"FILE"`
	Version kong.VersionFlag `env:"-" help:"Print the version and exit."`

	// Commands that run a node.

	// Commands that change the desired state of the fleet.

	// Commands that inspect the fleet.

	// Commands that manage credentials.
	Init        initCommand        `cmd:"" group:"Credentials:" help:"Create the credentials of a new fleet."`
	Certificate certificateCommand `cmd:"" group:"Credentials:" help:"Issue, renew, revoke or describe certificates."`

	// Other commands.
	Completion completionCommand `cmd:"" group:"Other:" help:"Print the completion script for a shell."`
}
