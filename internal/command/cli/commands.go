package cli

// nodeTag marks a command that runs a node.
const nodeTag = "node"

// rootCommand is the grammar of the command line. Each command is a struct in
// its own file, with the method
//
//	Run(ctx context.Context, environment *environment) error
type rootCommand struct {
	logFlags

	Config  string      `help:"Read flag values from this TOML file." placeholder:"FILE"`
	Version versionFlag `env:"-" help:"Print the version and exit."`

	// Commands that run a node.
	Tracker trackerCommand `cmd:"" group:"Nodes:" node:"" help:"Run a tracker: membership, the order of commands, status and the dashboard."`
	Origin  originCommand  `cmd:"" group:"Nodes:" node:"" help:"Run an origin: accept publications, seed them and retain releases."`
	Agent   agentCommand   `cmd:"" group:"Nodes:" node:"" help:"Run an agent: download, verify, serve and activate releases."`

	// Commands that change the desired state of the fleet.
	Publish       publishCommand       `cmd:"" group:"Releases:" help:"Sign a directory as a release, upload it and roll it out."`
	Deploy        deployCommand        `cmd:"" group:"Releases:" help:"Publish a release, and let the trackers roll it out in steps."`
	Activate      activateCommand      `cmd:"" group:"Releases:" help:"Switch some or all servers to the staged release."`
	Rollback      rollbackCommand      `cmd:"" group:"Releases:" help:"Switch every server to an earlier release."`
	ClearHalt     clearHaltCommand     `cmd:"" group:"Releases:" help:"Continue a rollout that failed activations have halted."`
	Limit         limitCommand         `cmd:"" group:"Releases:" help:"Show or change the bandwidth caps of the fleet."`
	Pause         pauseCommand         `cmd:"" group:"Releases:" help:"Pause downloads and activations, except rollbacks and repairs."`
	Resume        resumeCommand        `cmd:"" group:"Releases:" help:"Resume the transfers of the fleet."`
	RemoveChannel removeChannelCommand `cmd:"" group:"Releases:" help:"Remove a channel that no server subscribes to by name, with its releases."`

	// Commands for broken servers.
	Cordon     cordonCommand     `cmd:"" group:"Servers:" help:"Keep servers from newer releases, and leave them out of halts and --wait."`
	Uncordon   uncordonCommand   `cmd:"" group:"Servers:" help:"Let cordoned servers activate releases again."`
	RetryHook  retryHookCommand  `cmd:"" group:"Servers:" help:"Activate again on failed, crashed or unhealthy servers."`
	RemoveNode removeNodeCommand `cmd:"" group:"Servers:" help:"Remove a node that no longer reports from the fleet."`

	// Commands that inspect the fleet.
	Status   statusCommand   `cmd:"" group:"Inspection:" readonly:"" help:"Show the progress of the fleet by site and rack, and the stragglers."`
	Releases releasesCommand `cmd:"" group:"Inspection:" help:"Show the history of a channel, or delete a retained release."`
	Events   eventsCommand   `cmd:"" group:"Inspection:" readonly:"" help:"Show or follow the audit log of commands and rollouts."`
	Report   reportCommand   `cmd:"" group:"Inspection:" readonly:"" help:"Show how the rollout of a release went, and what limited it."`
	Verify   verifyCommand   `cmd:"" group:"Inspection:" readonly:"" help:"Rehash the active release of a data directory, offline."`

	// Commands for a machine that uses a release.
	Wait waitCommand `cmd:"" group:"This machine:" readonly:"" help:"Wait until a data directory has an active release, and print its path."`
	Pull pullCommand `cmd:"" group:"This machine:" readonly:"" help:"Download and verify a release, without joining the fleet."`

	KubernetesTopology kubernetesTopologyCommand `cmd:"" group:"This machine:" readonly:"" help:"Write the site and rack from the labels of a Kubernetes Node to a configuration file."`

	// Commands that manage the tracker group.
	Trackers trackersCommand `cmd:"" group:"Trackers:" help:"List, add, remove or recover the members of the tracker group."`

	// Commands that manage credentials.
	Init        initCommand        `cmd:"" group:"Credentials:" help:"Create the credentials of a new fleet."`
	Certificate certificateCommand `cmd:"" group:"Credentials:" help:"Issue, renew, revoke or describe certificates."`
	RotateKey   rotateKeyCommand   `cmd:"" group:"Credentials:" help:"Replace the signing key, and revoke every earlier one."`

	// Other commands.
	Demo       demoCommand       `cmd:"" group:"Other:" readonly:"" help:"Roll out a release to a small fleet of processes on this machine, and verify it."`
	Completion completionCommand `cmd:"" group:"Other:" readonly:"" help:"Print the completion script for a shell."`

	// configText is the content of the configuration file, which may be a pipe.
	configText []byte
	// configFile is nil until loadConfig has run.
	configFile *configFile
}
