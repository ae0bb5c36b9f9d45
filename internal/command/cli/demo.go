package cli

import (
	"context"
	"fmt"
	"os"

	"rackswarm/internal/command/demo"
)

type demoCommand struct {
	Keep bool `env:"RACKSWARM_DEMO_KEEP" help:"Keep the fleet and its dashboard running after the rollout, until interrupted." scoped:""`
}

func (c *demoCommand) Run(ctx context.Context, environment *environment) error {
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the rackswarm binary: %w", err)
	}
	return demo.Run(ctx, demo.Config{
		Executable:   executable,
		Results:      environment.stdout,
		Progress:     environment.stderr,
		KeepsRunning: c.Keep,
	})
}
