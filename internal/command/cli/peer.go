package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/volume"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/service/transport"
)

// peerFlags are common to the agent and the origin.
type peerFlags struct {
	dataDirectoryFlags
	credentialsFlags
	trackerFlags
	fleetFlags
	metricsFlags

	Listen    string   `default:"0.0.0.0:7071" help:"Address for peers." placeholder:"HOST:PORT"`
	Advertise string   `help:"Address given to peers. Default: the local address of the route to the tracker, with the listen port." placeholder:"HOST:PORT" single:""`
	NodeName  string   `help:"Unique name of the node. Default: the host name." placeholder:"NAME"`
	Site      string   `help:"Site of the node." placeholder:"NAME" required:""`
	DSCP      int      `help:"Differentiated Services mark of every packet sent, 0 to 63; 8 (CS1) is the usual class for bulk traffic." name:"dscp" placeholder:"N"`
	ScrubRate byteSize `default:"4MB" help:"Bytes per second that the background scrub rehashes; 0 checks only file sizes and timestamps." placeholder:"SIZE"`

	ReserveSpace *spaceReserve `help:"Free space to leave on the volume for other programs, as a size or a percentage. Default: 5% on a server and 1% on an origin, up to 4GiB." placeholder:"SIZE"`

	// NoCompression exists for comparisons; journal/piece-codec.md has their results.
	NoCompression bool `help:"Send and request only raw pieces." hidden:""`
}

// runNode completes config, which holds the settings of the role, and runs the node.
func (f *peerFlags) runNode(ctx context.Context, environment *environment, config agent.Config) error {
	if err := f.applyTo(&config); err != nil {
		return exitError{err, exitUsage}
	}
	var err error
	if config.Credentials, err = f.loadNodeCredentials(); err != nil {
		return err
	}
	config.Logger, config.FleetName = environment.logger, string(f.Fleet)
	return agent.Run(ctx, config)
}

func (f *peerFlags) applyTo(config *agent.Config) (err error) {
	config.Self.Name, config.Self.Site, config.Self.Address = f.NodeName, f.Site, f.Advertise
	config.ListenAddress, config.MetricsAddress, config.TrackerAddresses, config.DataDirectory = f.Listen, f.MetricsListen, f.Tracker, f.DataDir
	config.DSCP, config.ScrubBytesPerSecond, config.IsCompressionDisabled = f.DSCP, int64(f.ScrubRate), f.NoCompression
	if f.ReserveSpace != nil {
		config.ReserveBytes, config.MinReservePercent = cmp.Or(int64(f.ReserveSpace.size), volume.NoReserve), f.ReserveSpace.percent
	}
	if f.NodeName == "" {
		if config.Self.Name, err = os.Hostname(); err != nil {
			return fmt.Errorf("default of --node-name: %w", err)
		}
	}
	if err := checkAddress(f.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	member := config.Self
	member.Address = cmp.Or(f.Advertise, f.Listen)
	if err := checkAddress(member.Address); err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if member.Rack == "" && !member.IsOrigin {
		return errors.New("--rack is empty")
	}
	if err := checkRange("--dscp", f.DSCP, 0, transport.MaxDSCP); err != nil {
		return err
	}
	return membership.ValidateMember(member)
}
