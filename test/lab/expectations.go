package lab

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"regexp"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const (
	// A resumed server may receive this much beyond its missing bytes, for
	// handshakes, control messages and endgame duplicates.
	resumeSlackShare, resumeSlackBytes = 0.05, 512 << 10
	// maxRefusedBytes bounds what a node without valid credentials receives: only failed handshakes.
	maxRefusedBytes = 128 << 10
)

// resumePoint is what a server had when the lab killed it.
type resumePoint struct {
	verifiedBytes int64 // as the server reported
	receivedBytes int64 // as its port counted
}

// killAtResumePoint kills servers once each has reported more verified bytes than
// the resume check's slack, so that downloading them again cannot go unnoticed.
func (r *run) killAtResumePoint(ctx context.Context, servers []*testbed.Node) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	var reported *fleetStatus
	err = product.waitForStatus(ctx, func(status *fleetStatus) error {
		reported = status
		for _, server := range servers {
			if verified := status.findServer(server.Name).VerifiedBytes; verified <= r.getResumeSlack() {
				return fmt.Errorf("%s reports only %d verified bytes", server.Name, verified)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := testbed.KillNodes(servers); err != nil {
		return err
	}
	counters, err := r.bed.Network.ReadCounters()
	for _, server := range servers {
		r.resumes[server] = resumePoint{reported.findServer(server.Name).VerifiedBytes, counters[server.Name].Forward.PayloadBytes}
	}
	return err
}

func (r *run) getResumeSlack() int64 {
	return int64(resumeSlackShare*float64(r.getReleaseBytes())) + resumeSlackBytes
}

// checkResumePoints requires that finished servers did not download again what they had reported as verified.
func (r *run) checkResumePoints(servers []*testbed.Node) error {
	counters, err := r.bed.Network.ReadCounters()
	for _, server := range servers {
		point, wasKilled := r.resumes[server]
		delete(r.resumes, server)
		received, missing := counters[server.Name].Forward.PayloadBytes-point.receivedBytes, r.getReleaseBytes()-point.verifiedBytes
		if wasKilled && received > missing+r.getResumeSlack() {
			r.recorder.AddViolation("%s lacked at most %d bytes when it was killed, but received %d afterwards", server.Name, missing, received)
		}
	}
	return err
}

// waitForReason waits until the status gives every server a reason that matches the step's pattern.
func (r *run) waitForReason(ctx context.Context, step scenario.Step, servers []*testbed.Node) error {
	product, productErr := r.getProduct()
	pattern, err := regexp.Compile(step.Pattern)
	if err := errors.Join(productErr, err); err != nil {
		return err
	}
	return product.waitForStatus(ctx, func(status *fleetStatus) error {
		for _, server := range servers {
			if reason := status.findServer(server.Name).Reason; reason == "" || !pattern.MatchString(reason) {
				return fmt.Errorf("the reason of %s is %q, expected a match for %q", server.Name, reason, pattern)
			}
		}
		return nil
	})
}

func (r *run) waitForRacks(ctx context.Context, _ scenario.Step, servers []*testbed.Node) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	return product.waitForStatus(ctx, func(status *fleetStatus) error {
		racks, switches := map[string]string{}, map[string]string{} // Each is the inverse of the other.
		for _, server := range servers {
			listed := status.findServer(server.Name)
			rack, switchName := cmp.Or(listed.MeasuredSite, listed.Site)+"/"+cmp.Or(listed.MeasuredRack, listed.Rack), server.Switch.Name
			racks[switchName], switches[rack] = cmp.Or(racks[switchName], rack), cmp.Or(switches[rack], switchName)
			if racks[switchName] != rack || switches[rack] != switchName {
				return fmt.Errorf("%s is in rack %s with servers of switch %s, and others of its own switch are in %s", server.Name, rack, switches[rack], racks[switchName])
			}
		}
		return nil
	})
}

// expectLog waits until the log of any node matches the step's pattern, or in mode "absent" requires that none does.
func (r *run) expectLog(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	pattern, err := regexp.Compile("(?m)^.*(" + step.Pattern + ").*$")
	if err != nil {
		return err
	}
	if step.Mode == "absent" {
		line, err := searchLogs(nodes, pattern)
		if line != "" {
			err = fmt.Errorf("unexpected log line of %s", line)
		}
		return err
	}
	return waitUntil(ctx, statusInterval, func() error {
		line, err := searchLogs(nodes, pattern)
		if err == nil && line == "" {
			err = fmt.Errorf("no log of %s matches %q", summarizeNodes(nodes), step.Pattern)
		}
		return err
	})
}

// searchLogs returns the first match, prefixed with the name of its node, or "".
func searchLogs(nodes []*testbed.Node, pattern *regexp.Regexp) (string, error) {
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogPath)
		if err != nil {
			return "", err
		}
		if line := pattern.Find(log); line != nil {
			return fmt.Sprintf("%s: %s", node.Name, line), nil
		}
	}
	return "", nil
}

// expectNoData requires that nodes have activated nothing and received almost nothing.
func (r *run) expectNoData(_ context.Context, _ scenario.Step, nodes []*testbed.Node) error {
	counters, err := r.bed.Network.ReadCounters()
	for _, node := range nodes {
		received, active := counters[node.Name].Forward.PayloadBytes, r.recorder.GetActive(node.Name).Release
		if received > maxRefusedBytes || active != "" {
			err = errors.Join(err, fmt.Errorf("%s received %d bytes and activated %q, expected at most %d bytes and no release",
				node.Name, received, active, maxRefusedBytes))
		}
	}
	return err
}

// expectAnonymousRefused requires that nodes answer a client without a certificate with a TLS alert and no data.
func (r *run) expectAnonymousRefused(ctx context.Context, _ scenario.Step, nodes []*testbed.Node) error {
	for _, node := range nodes {
		port := uint16(peerPort)
		if node.Role == testbed.RoleTracker {
			port = trackerPort
		}
		connection, err := r.bed.Operator.Dial(ctx, netip.AddrPortFrom(node.Address, port))
		if err != nil {
			return err
		}
		deadline, _ := ctx.Deadline()
		client := tls.Client(connection, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}}) // The client has no credentials at all.
		if err := client.SetDeadline(deadline); err != nil {
			return err
		}
		_, writeErr := io.WriteString(client, "GET / HTTP/1.0\r\n\r\n")
		response, readErr := io.ReadAll(client)
		closeErr := connection.Close()
		if len(response) > 0 || writeErr == nil && (readErr == nil || errors.Is(readErr, os.ErrDeadlineExceeded)) {
			return errors.Join(fmt.Errorf("%s accepted a client without a certificate, and answered %q", node.Name, response), closeErr)
		}
	}
	return nil
}
