package cli

import (
	"context"
	"fmt"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
)

type publishCommand struct {
	Directory  string      `arg:"" help:"Directory with the files of the release." name:"source-dir"`
	Name       releaseName `help:"Release name. It can be repeated only with the same content." placeholder:"NAME" required:"" single:""`
	PieceSize  byteSize    `help:"Piece size, such as 64KiB. Default: selected from the release size and the releases that the fleet holds." placeholder:"SIZE"`
	Stage      bool        `help:"Distribute the release without activating it."`
	UploadRate bitRate     `help:"Cap on the upload to the origin, such as 500Mbit. The caps of the limit command do not cover it." placeholder:"RATE"`

	sourceFlags
	rolloutFlags
}

// Validate is called by kong after it has applied the flags.
func (c *publishCommand) Validate() error {
	if c.PieceSize != 0 && (c.PieceSize < chunking.MinPieceSize || c.PieceSize > manifest.MaxPieceSize) {
		return fmt.Errorf("--piece-size of %d bytes is outside the range of %d to %d", c.PieceSize, chunking.MinPieceSize, manifest.MaxPieceSize)
	}
	return c.validateExcludes()
}

func (c *publishCommand) Run(ctx context.Context, environment *environment) error {
	request := operator.PublishRequest{
		Directory: c.Directory, Name: string(c.Name), PieceSize: int(c.PieceSize), IsStaged: c.Stage, MaxUploadBitsPerSecond: int64(c.UploadRate),
	}
	return c.runRollout(ctx, environment, func(ctx context.Context, commander *operator.Operator) (*operator.Rollout, error) {
		var err error
		if request.Listing, err = c.buildListOptions(c.Credentials); err != nil {
			return nil, err
		}
		rollout, err := commander.Publish(ctx, request)
		if err != nil {
			return nil, explainSourceError(err)
		}
		verb := "Published"
		if rollout.IsStaged {
			verb = "Staged"
		}
		fmt.Fprintf(environment.stdout, "%s release %s (manifest %s).\n", verb, c.Name, rollout.Release.ManifestDigest)
		return rollout, nil
	})
}
