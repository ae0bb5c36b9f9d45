package agent

import (
	"log/slog"
	"time"

	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/topology"
)

// Config configures an agent or an origin.
type Config struct {
	// Self describes the node, and Self.IsOrigin selects its role. An empty
	// Self.Address is derived from the listener and the route to a tracker.
	Self             topology.Member
	ListenAddress    string
	MetricsAddress   string // empty for no metrics and health endpoints
	TrackerAddresses []string
	FleetName        string // as in record.Ledger.PinFleet
	DataDirectory    string
	Credentials      *credentials.Credentials
	Logger           *slog.Logger

	// ExpireAfter is the silence after which the trackers remove an ephemeral node; zero for any other node.
	ExpireAfter time.Duration

	DSCP                  int
	ScrubBytesPerSecond   int64 // zero checks only file sizes and timestamps
	IsCompressionDisabled bool
	SharingThreshold      retention.SharingThreshold

	// TrustsLabels is survey.Config.TrustsLabels, which only an origin uses.
	TrustsLabels bool

	// RetainedReleaseCount limits the releases that the node keeps in each channel. If it is zero, it keeps those that the record lists.
	RetainedReleaseCount int
	// ReserveBytes is the free space that releases leave to other programs; zero selects the default.
	ReserveBytes int64
	// MinReservePercent of the volume stay free if that is more.
	MinReservePercent int64

	// The fields that only an agent uses; see runner.Config.
	ChannelHooks     map[string]runner.Hook // by subscription: the name of a channel, or a pattern
	HookCommands     map[string]string      // replace Hook.Command; by the name of a channel, or a pattern
	BootIDPath       string                 // a file whose content changes with each boot
	MaxReloadPercent int
	MaxHookFailures  int
}

// defaultRetainedCount makes a server rank the active and the previous release above the others that the record lists.
const defaultRetainedCount = 2
