package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/agent"
)

type verifyCommand struct {
	dataDirectoryFlags
	credentialsFlags

	Channel string `default:"default" help:"Channel whose active release is verified." placeholder:"NAME" single:""`
}

// Validate is called by kong after it has applied the flags.
func (c *verifyCommand) Validate() error { return record.ValidateChannelName(c.Channel) }

func (c *verifyCommand) Run(ctx context.Context, environment *environment) error {
	trusted, err := credentials.LoadIgnoringExpiry(c.Credentials)
	if err != nil {
		return err
	}
	result, err := agent.VerifyActiveRelease(ctx, c.DataDir, c.Channel, trusted)
	if err != nil {
		return err
	}
	for _, problem := range result.Problems {
		fmt.Fprintf(environment.stdout, "%q: %s\n", problem.Path, problem.Reason)
	}
	if len(result.Problems) > 0 {
		return fmt.Errorf("release %q in %s does not match its signed manifest, starting with %q", result.ReleaseName, result.Path, result.Problems[0].Path)
	}
	fmt.Fprintf(environment.stdout, "Release %q matches its signed manifest: %s, %s.\n",
		result.ReleaseName, english.Plural(result.FileCount, "file", ""), fleetstatus.FormatSize(result.SizeBytes))
	return nil
}
