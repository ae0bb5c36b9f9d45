package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/command/operator"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/remotesource"
	"rackswarm/internal/support/memorylimit"
)

const (
	// maxPrintedHolderCount limits the nodes that the confirmation of the copies names.
	maxPrintedHolderCount = 5
	// maxPrintedPathCount limits each list of paths in the text of a dry run.
	maxPrintedPathCount = 200
	// publishHeapBudgetBytes leaves room for garbage beside the window of the source.
	publishHeapBudgetBytes = chunking.WindowSize + 160<<20
)

type publishCommand struct {
	Source string `arg:"" help:"Directory with the files of the release, a single file, s3://BUCKET/PREFIX, hf://ORG/MODEL@REVISION, oci://REGISTRY/REPOSITORY:TAG or an https:// URL." name:"source-dir"`
	Stage  bool   `help:"Distribute the release without activating it."`

	UnlessReplaced bool `env:"-" help:"With --stage, end as superseded if the release was committed and has since been replaced, instead of distributing it again." scoped:""`

	publicationFlags
	rolloutFlags
}

// publicationFlags are embedded by the commands that upload a release.
type publicationFlags struct {
	Name       releaseName `help:"Release name. It can be repeated only with the same content." placeholder:"NAME" required:"" single:""`
	Base       releaseName `help:"Take the files that the directory lacks from this release." placeholder:"NAME" single:""`
	Delete     []string    `help:"Leave out this file or directory of the base release. Repeatable." placeholder:"PATH" sep:"none"`
	Copies     *int        `help:"Return only once this many machines hold the release. It never delays activation. Default: 2, or 1 with a warning while the fleet knows no second machine." placeholder:"N"`
	DryRun     bool        `help:"Change nothing, and print what would be sent, the expected time and the nodes that lack space."`
	Origin     string      `help:"Upload only to this origin. Default: the one that this host reaches fastest, and another if that one fails." placeholder:"NAME" single:""`
	PieceSize  byteSize    `help:"Piece size, such as 64KiB. Default: selected from the release size and the releases that the fleet holds." placeholder:"SIZE"`
	UploadRate bitRate     `help:"Cap on the upload to the origin, such as 500Mbit. The caps of the limit command do not cover it." placeholder:"RATE"`

	AllowEviction bool `help:"If no origin has room, delete the oldest rollback releases as releases delete does, even if this publication then fails. With publisher credentials, only those of their channel."`

	sourceFlags
	variantFlags
	rehashFlags
}

// publishResult has the JSON fields that a publication and a dry run share.
type publishResult struct {
	operator.SizeReport

	Release        string `json:"release"`
	ManifestDigest string `json:"manifest_digest"`
	IsDryRun       bool   `json:"is_dry_run"`
	FileCount      int    `json:"file_count"`
	UploadBytes    int64  `json:"upload_bytes"`
	// Source is that of the record, with the resolved revision of a URL.
	Source string `json:"source"`
	// DiscardedRelease is the staged release that is replaced, or empty.
	DiscardedRelease string                    `json:"discarded_release"`
	Variants         []operator.VariantSummary `json:"variants,omitempty"`
}

// Validate is called by kong after it has applied the flags.
func (c *publishCommand) Validate() error { return c.validatePublication(c.Source) }

func (c *publicationFlags) validatePublication(source string) error {
	switch {
	case c.PieceSize != 0 && (c.PieceSize < chunking.MinPieceSize || c.PieceSize > manifest.MaxPieceSize):
		return fmt.Errorf("--piece-size of %d bytes is outside the range of %d to %d", c.PieceSize, chunking.MinPieceSize, manifest.MaxPieceSize)
	case c.Copies != nil && *c.Copies < 1:
		return fmt.Errorf("--copies is %d, expected at least 1", *c.Copies)
	case len(c.Delete) > 0 && c.Base == "":
		return errors.New("--delete requires --base")
	}
	_, variantErr := c.parseVariants()
	return errors.Join(variantErr, remotesource.ValidateOptions(source, c.getRemoteOptions()), c.validatePatterns())
}

func (c *publicationFlags) buildRequest(source, credentialsDirectory string) (request operator.PublishRequest, err error) {
	request = operator.PublishRequest{
		Source: source, Remote: c.getRemoteOptions(), Name: string(c.Name), BaseName: string(c.Base), DeletedPaths: c.Delete,
		PieceSize: int(c.PieceSize), SkipsRehash: c.SkipRehash, MaxUploadBitsPerSecond: int64(c.UploadRate),
		OriginName: c.Origin, AllowsEviction: c.AllowEviction, AllowsUnmatched: c.AllowUnmatched,
	}
	if request.VariantDirectories, err = c.parseVariants(); err != nil {
		return request, err
	}
	if c.Copies != nil {
		request.CopyCount = *c.Copies
	}
	request.Listing, err = c.buildListOptions(credentialsDirectory)
	return request, err
}

func (c *publicationFlags) isReadOnly() bool { return c.DryRun }

// delegateToWorker runs the command in a worker process and exits, if source may be on FUSE.
func delegateToWorker(ctx context.Context, source string, root *rootCommand) error {
	if source != "" && !remotesource.IsURL(source) && !isWorker() && mayReachFUSE(source) {
		exitCode, err := runWorker(ctx, root.configText)
		if err != nil {
			return err
		}
		os.Exit(exitCode) // The worker has printed the result.
	}
	return nil
}

func (c *publishCommand) Run(ctx context.Context, environment *environment, root *rootCommand) error {
	if err := delegateToWorker(ctx, c.Source, root); err != nil {
		return err
	}
	return c.runOperator(ctx, environment, func(ctx context.Context, operatorClient *operator.Operator) error {
		request, err := c.buildRequest(c.Source, c.Credentials)
		if request.IsStaged, request.RefusesReplaced = c.Stage, c.UnlessReplaced; err != nil {
			return err
		}
		return c.runPublication(ctx, environment, operatorClient, request, c.followRollout)
	})
}

// runPublication prints a dry run, or else publishes the release within follow and waits for its copies.
func (c *publicationFlags) runPublication(ctx context.Context, environment *environment, operatorClient *operator.Operator, request operator.PublishRequest, follow rolloutFollower) error {
	go memorylimit.Run(ctx, publishHeapBudgetBytes)
	if c.DryRun {
		plan, err := operatorClient.PlanPublication(ctx, request)
		if err != nil {
			return explainSourceError(err)
		}
		return c.printPlan(environment, plan, request.IsStaged)
	}
	var publication *operator.Publication
	var repairWatch sync.WaitGroup
	defer repairWatch.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := follow(ctx, environment, operatorClient, func(ctx context.Context, operatorClient *operator.Operator) (_ *operator.Rollout, err error) {
		if publication, err = operatorClient.Publish(ctx, request); err != nil {
			return nil, explainSourceError(err)
		}
		repairWatch.Go(func() { cancel(publication.WatchRepair(ctx)) })
		return publication.Rollout, printPublication(environment, publication)
	})
	if publication == nil {
		return err
	}
	defer publication.Close()
	if err != nil {
		return err
	}
	copies, err := publication.WaitForCopies(ctx)
	var text string
	if err == nil {
		text = describeCopies(string(c.Name), copies, len(publication.Variants) > 0)
	}
	return errors.Join(err, environment.printResult(text, map[string]int{"copy_count": len(copies.HolderNames)}))
}

func describeCopies(releaseName string, copies operator.Copies, hasVariants bool) string {
	count, advice := fleetstatus.FormatCount(len(copies.HolderNames), "machine"), "its source may be deleted"
	if copies.IsOnOneMachine {
		count, advice = fleetstatus.FormatCount(len(copies.HolderNames), "node"), "keep its source, since the loss of one machine could lose the release"
	}
	if hasVariants {
		return fmt.Sprintf("Each variant of release %s is durable on at least %s; %s.\n", releaseName, count, advice)
	}
	return fmt.Sprintf("Release %s is durable on %s (%s); %s.\n",
		releaseName, count, fleetstatus.EscapeText(fleetstatus.JoinNames(copies.HolderNames, maxPrintedHolderCount)), advice)
}

func printPublication(environment *environment, publication *operator.Publication) error {
	release, verb := publication.Rollout.Release, "Published"
	if publication.Rollout.IsStaged {
		verb = "Staged"
	}
	text := fmt.Sprintf("%s release %s (manifest %s).\n%s", verb, release.Name, release.ManifestDigest, formatSizes(publication.Summary))
	if publication.Discarded != nil {
		text += fmt.Sprintf("The staged release %s is discarded.\n", publication.Discarded.Name)
	}
	return environment.printResult(text, struct {
		publishResult

		UploadWireBytes int64 `json:"upload_wire_bytes"`
	}{buildPublishResult(release, publication.Summary), publication.UploadWireBytes})
}

func buildPublishResult(release record.Release, summary operator.Summary) publishResult {
	result := publishResult{
		SizeReport: summary.Sizes, Release: release.Name, ManifestDigest: release.ManifestDigest.String(), FileCount: summary.FileCount, UploadBytes: summary.UploadBytes,
		Source: release.Source, Variants: summary.Variants,
	}
	if summary.Discarded != nil {
		result.DiscardedRelease = summary.Discarded.Name
	}
	return result
}

func (c *publicationFlags) printPlan(environment *environment, plan *operator.Plan, isStaged bool) error {
	fields := struct {
		publishResult
		chunking.Changes

		ComparedRelease   string                   `json:"compared_release"`
		Channel           string                   `json:"channel"`
		IsStaged          bool                     `json:"is_staged"`
		ExpectedSeconds   *float64                 `json:"expected_seconds"`
		NodesLackingSpace []operator.SpaceShortage `json:"nodes_lacking_space"`
	}{publishResult: buildPublishResult(plan.Release, plan.Summary), Channel: plan.Channel, IsStaged: isStaged, NodesLackingSpace: plan.Shortages}
	fields.IsDryRun, fields.Changes, fields.ComparedRelease = true, plan.Changes, plan.ComparedName

	var text strings.Builder
	fmt.Fprintf(&text, "Dry run of release %s (manifest %s); nothing is changed.\n%s%s would be uploaded to the origin.\n",
		plan.Release.Name, plan.Release.ManifestDigest, formatSizes(plan.Summary), fleetstatus.FormatSize(plan.UploadBytes))
	text.WriteString(formatChanges(plan))
	if plan.RackBytesPerSecond == 0 {
		text.WriteString("Expected time: unknown, since no rollout has measured the uplinks yet.\n")
	} else {
		fields.ExpectedSeconds = new(plan.ExpectedTime.Seconds())
		fmt.Fprintf(&text, "Expected time: %s, at %s per rack.\n", max(plan.ExpectedTime.Round(time.Second), time.Second), fleetstatus.FormatRate(plan.RackBytesPerSecond))
	}
	if plan.Sizes.ReusedBytes > 0 && !c.SkipRehash && !isStaged {
		amount := fleetstatus.FormatSize(plan.Sizes.ReusedBytes)
		if len(plan.Variants) > 0 {
			amount = "part of its variant"
		}
		exception := ""
		if plan.IsShared {
			exception = ", except what its active release shares"
		}
		fmt.Fprintf(&text, "Each server also rereads the reused %s from its disk%s, which may take longer.\n", amount, exception)
	}
	if plan.Discarded != nil {
		fmt.Fprintf(&text, "The staged release %s would be discarded.\n", plan.Discarded.Name)
	}
	if len(plan.Shortages) == 0 {
		text.WriteString("No node lacks space.\n")
	}
	for _, node := range plan.Shortages {
		fmt.Fprintf(&text, "%s lacks space: it needs %s and has %s.\n",
			fleetstatus.EscapeText(node.Name), fleetstatus.FormatSize(node.NeededBytes), fleetstatus.FormatSize(node.FreeBytes))
	}
	return environment.printResult(text.String(), fields)
}

func formatChanges(plan *operator.Plan) string {
	changes := plan.Changes
	var text strings.Builder
	if plan.ComparedName != "" && changes.AddedPaths != nil {
		fmt.Fprintf(&text, "Against the active release %s: %d added, %d replaced, %d removed.\n",
			plan.ComparedName, len(changes.AddedPaths), len(changes.ReplacedPaths), len(changes.RemovedPaths))
	}
	writePaths := func(change string, paths []string) {
		for _, path := range paths[:min(len(paths), maxPrintedPathCount)] {
			fmt.Fprintf(&text, "  %-8s %s\n", change, fleetstatus.EscapeText(path))
		}
		if len(paths) > maxPrintedPathCount {
			fmt.Fprintf(&text, "  %-8s and %d more, which --json lists\n", change, len(paths)-maxPrintedPathCount)
		}
	}
	writePaths("added", changes.AddedPaths)
	writePaths("replaced", changes.ReplacedPaths)
	writePaths("removed", changes.RemovedPaths)
	return text.String()
}
