// Package pull downloads one release from the swarm into a directory.
//
// It reads the signed record and the holders from the trackers as a viewer does, so it never becomes a member.
// It is a guest of the swarm, with the exchange and the scheduler of an agent, and shares
// pieces with the concurrent pulls of its site. Run returns after every goroutine has exited, unless the output directory hangs.
package pull

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

const (
	// closeTimeout is how long Run waits for the output directory after its context has ended.
	closeTimeout = 5 * time.Second
	// lockTimeout is how long Run waits for another pull to unlock the output directory.
	lockTimeout       = 2 * closeTimeout
	lockRetryInterval = 100 * time.Millisecond
)

// Config describes one pull.
type Config struct {
	Credentials          *credentials.Credentials
	Trackers             []string
	Channel, ReleaseName string
	OutputDirectory      string
	Location             topology.Location // of this machine; zero if it is in no site
	// ListenAddress is where other pulls fetch pieces, if Location has a rack: HOST:PORT, NoListenAddress, or "" for any port.
	ListenAddress string
	Labels        topology.Labels // select the variant
	Progress      io.Writer
	Logger        *slog.Logger
}

// Result describes a release that is complete and verified in the output directory.
type Result struct {
	Channel         string `json:"channel"`
	Release         string `json:"release"`
	Variant         string `json:"variant"`
	ManifestDigest  string `json:"manifest_digest"`
	FileCount       int    `json:"file_count"`
	SizeBytes       int64  `json:"size_bytes"`
	DownloadedBytes int64  `json:"downloaded_bytes"` // of the files, in this run
}

// Run downloads what the output directory lacks of the release. It waits for holders until ctx ends.
func Run(ctx context.Context, config Config) (*Result, error) {
	var result *Result
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = pullRelease(ctx, config)
		ended <- err
	}()
	var err error
	select {
	case err = <-ended:
	case <-ctx.Done():
		select {
		case err = <-ended:
		case <-time.After(closeTimeout):
			return nil, fmt.Errorf("output directory %s has not answered within %s: %w", config.OutputDirectory, closeTimeout, context.Cause(ctx))
		}
	}
	return result, err
}

func pullRelease(ctx context.Context, config Config) (*Result, error) {
	dialer := transport.NewDialer(config.Credentials, transport.Options{})
	defer dialer.Close()
	trackers := trackerclient.NewClient(config.Trackers, dialer)
	head, err := trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	release, err := findRelease(ctx, dialer, trackers, head, config.Channel, config.ReleaseName)
	if err != nil {
		return nil, err
	}
	if err := release.CheckLabels(config.Labels); err != nil {
		return nil, fmt.Errorf("%w; select one with --label", err)
	}
	release = release.ResolveVariant(config.Labels)
	output, err := waitForOutput(ctx, config.OutputDirectory)
	if err != nil {
		return nil, fmt.Errorf("output directory %s: %w", config.OutputDirectory, err)
	}
	defer output.lock.Close()

	listener, err := openListener(ctx, config)
	if err != nil {
		return nil, err
	}
	d := startDownload(ctx, config, dialer, trackers, release, listener)
	defer d.stop()
	described, err := d.fetchManifest(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetch the manifest of release %q: %w", release.Name, err)
	}
	if containsWorkDirectory(described) {
		return nil, fmt.Errorf("release %q contains %q, the name of the work directory of a pull; publish it with --exclude %s", release.Name, workDirectoryName, workDirectoryName)
	}
	if output.hasFiles {
		err = output.verifyFiles(ctx, described)
	} else {
		err = output.storeRelease(ctx, release.GetID(), described, d.fetchPieces)
	}
	if err != nil {
		return nil, fmt.Errorf("pull release %q into %s: %w", release.Name, config.OutputDirectory, err)
	}
	return &Result{
		Channel: config.Channel, Release: release.Name, Variant: release.Variant, ManifestDigest: release.ManifestDigest.String(),
		FileCount: len(described.Files), SizeBytes: described.GetSizeBytes(), DownloadedBytes: d.receivedBytes.Load(),
	}, nil
}

// findRelease returns the committed release called name, from the newest record, the trackers' history, or the nodes that retain it.
func findRelease(ctx context.Context, dialer *transport.Dialer, trackers *trackerclient.Client, head *trackerclient.Head, channel, name string) (*record.Release, error) {
	state := head.Newest.GetState()
	newest := state.GetChannel(channel)
	if release := newest.FindCommittedRelease(name); release != nil {
		return release, nil
	}
	history, err := trackers.ListAllRecords(ctx)
	if err != nil {
		return nil, err
	}
	if release := state.FindInHistory(history, channel, name); release != nil {
		return release, nil
	}
	snapshot, err := trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if release := replica.FindRetainedRelease(ctx, dialer, snapshot, channel, name); release != nil {
		return release, nil
	}
	var names []string
	for _, release := range newest.Recent {
		names = append(names, release.Name)
	}
	err = fmt.Errorf("unknown release %q: the recent releases of channel %q are %q", name, channel, names)
	if problem := cmp.Or(head.GroupProblem, snapshot.Group.Problem); problem != "" {
		err = fmt.Errorf("%w; that list may be stale: %s", err, problem)
	}
	return nil, err
}
