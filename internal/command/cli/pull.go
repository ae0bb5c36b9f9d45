package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"rackswarm/internal/command/pull"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/topology"
)

type pullCommand struct {
	operatorFlags
	channelFlags
	timeoutFlags

	Name       releaseName `arg:"" help:"Name of the release."`
	OutputDir  string      `help:"Directory for the files: new, empty, or that of an earlier pull of this release." placeholder:"DIR" required:""`
	Label      labelList   `help:"Label of this machine, which selects the variant of the release; repeatable." placeholder:"KEY=VALUE"`
	Site       string      `help:"Site of this machine. Its servers are the preferred sources." placeholder:"NAME"`
	Rack       string      `help:"Rack of this machine, within --site. Its servers are preferred most, and concurrent pulls share pieces." placeholder:"NAME"`
	PeerListen string      `help:"With --rack, the address at which other pulls fetch pieces from this one, or off. Default: any free port." placeholder:"HOST:PORT"`
}

// Validate is called by kong after it has applied the flags.
func (c *pullCommand) Validate() error {
	if c.Rack != "" && c.Site == "" {
		return errors.New("--rack needs --site")
	}
	return nil
}

func (c *pullCommand) Run(ctx context.Context, environment *environment, root *rootCommand) error {
	if c.OutputDir == "" {
		return exitError{errors.New("--output-dir is empty"), exitUsage}
	}
	if err := delegateToWorker(ctx, c.OutputDir, root); err != nil {
		return err
	}
	loaded, err := credentials.Load(c.Credentials)
	if err != nil {
		return err
	}
	if identity := loaded.GetIdentity(); !identity.CanPull() {
		return fmt.Errorf("--credentials %s: role %s cannot pull; use credentials from `certificate issue NAME --downloader`", c.Credentials, identity.Role)
	}
	warnIfNearExpiry(environment, loaded.GetIdentity())
	return c.runWithTimeout(ctx, func(ctx context.Context) error {
		result, err := pull.Run(ctx, pull.Config{
			Credentials: loaded, Trackers: c.Tracker, Channel: string(c.Channel), ReleaseName: string(c.Name), OutputDirectory: c.OutputDir, ListenAddress: c.PeerListen,
			Location: topology.Location{Site: c.Site, Rack: c.Rack}, Labels: c.Label.getLabels(), Progress: environment.stderr, Logger: environment.logger,
		})
		if err != nil {
			return err
		}
		return environment.printResult(fmt.Sprintf("Release %q in %s matches its signed manifest: %s, %s. Downloaded %s.\n", result.Release, c.OutputDir,
			english.Plural(result.FileCount, "file", ""), fleetstatus.FormatSize(result.SizeBytes), fleetstatus.FormatSize(result.DownloadedBytes)), result)
	})
}
