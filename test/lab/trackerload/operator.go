package trackerload

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

func (r *run) getOperatorDirectory() string {
	return filepath.Join(r.Directory, credentialsDirectoryName, credentials.OperatorDirectory)
}

// runCommand returns the standard output of an operator command.
func (r *run) runCommand(ctx context.Context, args ...string) ([]byte, error) {
	command := newPinnedCommand(ctx, r.cpuList, append([]string{r.BinaryPath}, args...)...)
	command.Args = append(command.Args, "--credentials", r.getOperatorDirectory())
	for _, tracker := range r.trackers {
		command.Args = append(command.Args, "--tracker", tracker.address)
	}
	var stderr bytes.Buffer
	command.Stderr = &stderr
	stdout, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("rackswarm %s: %w: %.500s", args[0], err, &stderr)
	}
	return stdout, nil
}

// repeatCommand runs a command that commits a record until it succeeds or ctx ends.
func (r *run) repeatCommand(ctx context.Context) error {
	for {
		r.commandCount++
		_, err := r.runCommand(ctx, "limit", "--site-link", fmt.Sprint(10_000+r.commandCount, "Mbit"))
		if err == nil || ctx.Err() != nil {
			return err
		}
		fmt.Fprintln(r.Output, "repeating a failed command:", err)
	}
}

// publishRelease activates a release that has no content.
func (r *run) publishRelease(ctx context.Context, name string) error {
	for {
		head, err := r.client.GetConfirmedHead(ctx)
		if err != nil {
			return err
		}
		state, err := record.DeriveChild(r.operator, head.Newest)
		if err != nil {
			return err
		}
		state.Action, state.ActionChannel, state.CreatedAt = record.ActionPublish, record.DefaultChannel, time.Now()
		state.Channels[record.DefaultChannel] = record.Channel{Active: &record.Release{
			Name: name, ManifestDigest: sha256.Sum256([]byte(name)), ManifestSize: 1, SizeBytes: releaseSizeBytes, Position: state.Position,
		}}
		signed, err := record.Sign(r.operator, state)
		if err != nil {
			return err
		}
		if receipt, err := r.client.SubmitRecord(ctx, head.Newest, signed, r.PhaseTimeout); err != nil || receipt.IsCommitted {
			return err
		}
	}
}

// waitUntil follows the status streams, as --wait does. No hook fails and no granted
// server goes silent, so it returns an error if the controller counts a server against the second release.
func (r *run) waitUntil(ctx context.Context, isDone func(*fleetstatus.Snapshot) bool) error {
	return r.client.WatchSnapshots(ctx, trackerclient.WatchOptions{OnOutage: func(error) {}}, func(snapshot *fleetstatus.Snapshot) (bool, error) {
		if active := snapshot.State.GetChannel(record.DefaultChannel).Active; active != nil && active.Name == secondReleaseName {
			failures := snapshot.Controller.ListFailures(snapshot.State, record.DefaultChannel, active.Position)
			if len(failures) > 0 {
				return false, fmt.Errorf("the controller counts %d servers against release %s, expected none; the first is %+v", len(failures), active.Name, failures[0])
			}
		}
		return isDone(snapshot), nil
	})
}

// newServerWait returns a step that ends once countServers reaches expectedCount.
func (r *run) newServerWait(expectedCount int, releaseName string) func(context.Context) error {
	return func(ctx context.Context) error {
		actualCount := 0
		if err := r.waitUntil(ctx, func(snapshot *fleetstatus.Snapshot) bool {
			actualCount = countServers(snapshot, releaseName)
			return actualCount >= expectedCount
		}); err != nil {
			return fmt.Errorf("%d of %d servers: %w", actualCount, expectedCount, err)
		}
		return nil
	}
}

// countServers counts the reachable servers or, with a releaseName, those of them whose hook for it has succeeded.
func countServers(snapshot *fleetstatus.Snapshot, releaseName string) (count int) {
	for _, server := range snapshot.ListServers(record.DefaultChannel) {
		channel := server.Report.FindChannel(record.DefaultChannel)
		if server.IsReachable && (releaseName == "" || channel != nil && channel.ActiveRelease == releaseName && channel.HookState == fleetstatus.HookSucceeded) {
			count++
		}
	}
	return count
}
