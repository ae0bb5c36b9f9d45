package cli

import (
	"cmp"
	"context"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/support/memorylimit"
)

type originCommand struct {
	peerFlags

	Rack           string `help:"Rack of the origin. Without it, the origin is attached to the core of its site." placeholder:"NAME"`
	RetainReleases *int   `help:"Number of releases to retain in each channel, the active one included. A publication signs the highest number of all origins. Default: the channel keeps its number, which is initially 7." placeholder:"N"`
	TrustLabels    bool   `help:"Schedule transfers by --site and --rack alone, and do not measure the network."`
}

// Validate is called by kong after it has applied the flags.
func (c *originCommand) Validate() error { return checkRetainedCount(c.RetainReleases) }

// checkRetainedCount accepts nil.
func checkRetainedCount(count *int) error {
	return checkRange("--retain-releases", *cmp.Or(count, new(1)), 1, record.MaxRetainedCount)
}

// originHeapBudgetBytes leaves room for the program's code and the runtime's overshoot in an origin's 512 MiB.
const originHeapBudgetBytes = 384 << 20

func (c *originCommand) Run(ctx context.Context, environment *environment) error {
	go memorylimit.Run(ctx, originHeapBudgetBytes)
	return c.runNode(ctx, environment, agent.Config{
		Self:                 topology.Member{Location: topology.Location{Rack: c.Rack}, IsOrigin: true},
		RetainedReleaseCount: *cmp.Or(c.RetainReleases, new(0)),
		TrustsLabels:         c.TrustLabels,
	})
}
