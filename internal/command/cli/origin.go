package cli

import (
	"context"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/support/memorylimit"
)

type originCommand struct {
	peerFlags

	Rack           string `help:"Rack of the origin. Without it, the origin is attached to the core of its site." placeholder:"NAME"`
	RetainReleases int    `default:"8" help:"Number of newest releases to keep for rollbacks."`
}

// Validate is called by kong after it has applied the flags.
func (c *originCommand) Validate() error {
	return checkRange("--retain-releases", c.RetainReleases, 1, record.MaxHistoryCount)
}

// originHeapBudgetBytes leaves room for the program's code and the runtime's overshoot in an origin's 512 MiB.
const originHeapBudgetBytes = 384 << 20

func (c *originCommand) Run(ctx context.Context, environment *environment) error {
	go memorylimit.Run(ctx, originHeapBudgetBytes)
	return c.runNode(ctx, environment, agent.Config{
		Self:                 topology.Member{Location: topology.Location{Rack: c.Rack}, IsOrigin: true},
		RetainedReleaseCount: c.RetainReleases,
	})
}
