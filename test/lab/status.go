package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/test/lab/testbed"
)

const (
	statusInterval = 200 * time.Millisecond
	reportTimeout  = 5 * time.Second
)

// fleetStatus is the part of `rackswarm status --json` that the lab reads.
type fleetStatus struct {
	TargetRelease    string `json:"target_release"`
	UploadingRelease string `json:"uploading_release"`
	Origins          []struct {
		IsReady bool `json:"is_ready"`
	} `json:"origins"`
	Servers []serverStatus `json:"servers"`
}

type serverStatus struct {
	Name          string `json:"name"`
	State         string `json:"state"`
	VerifiedBytes int64  `json:"verified_bytes"`
	IsScheduler   bool   `json:"is_scheduler"`
	Reason        string `json:"reason"`
	Site          string `json:"site"`
	Rack          string `json:"rack"`
	MeasuredSite  string `json:"measured_site"`
	MeasuredRack  string `json:"measured_rack"`
}

// WaitReady waits until the tracker lists every running server and a ready origin.
func (r *rackswarm) WaitReady(ctx context.Context) error {
	return r.waitForNodes(ctx, (*testbed.Node).IsRunning)
}

func (r *rackswarm) waitForNodes(ctx context.Context, isExpected func(*testbed.Node) bool) error {
	return r.waitForStatus(ctx, func(status *fleetStatus) error {
		if isExpected(r.bed.Origin) && (len(status.Origins) == 0 || !status.Origins[0].IsReady) {
			return errors.New("the origin is not ready")
		}
		for _, server := range r.bed.Servers {
			if state := status.findServer(server.Name).State; isExpected(server) && (state == "" || state == "unreachable") {
				return fmt.Errorf("%s has not reported to the tracker", server.Name)
			}
		}
		return nil
	})
}

func (r *rackswarm) getStatus(ctx context.Context) (*fleetStatus, error) {
	output, err := r.runOperatorCommand(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status fleetStatus
	if err := json.Unmarshal(output, &status); err != nil {
		return nil, fmt.Errorf("parse the output of rackswarm status --json: %w", err)
	}
	return &status, nil
}

// waitForStatus polls the status until check returns nil.
func (r *rackswarm) waitForStatus(ctx context.Context, check func(*fleetStatus) error) error {
	return waitUntil(ctx, statusInterval, func() error {
		status, err := r.getStatus(ctx)
		if err != nil {
			return err
		}
		return check(status)
	})
}

// findServer returns the zero value for a server that is not listed.
func (s *fleetStatus) findServer(name string) serverStatus {
	if index := slices.IndexFunc(s.Servers, func(server serverStatus) bool { return server.Name == name }); index >= 0 {
		return s.Servers[index]
	}
	return serverStatus{}
}

// fetchReport returns the text of rackswarm report once the rollout has ended, or after reportTimeout. It omits the links, which the lab counts itself.
func (r *rackswarm) fetchReport(ctx context.Context, releaseName string) (text string) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_ = waitUntil(ctx, statusInterval, func() error { // A scenario may end without a tracker, or with unfinished servers.
		output, err := r.runOperatorCommand(ctx, "report", releaseName)
		if err != nil {
			return err
		}
		if text, _, _ = strings.Cut(string(output), "\nLINK "); strings.Contains(text, "in progress for") {
			return errors.New("the rollout is in progress")
		}
		return nil
	})
	return text
}
