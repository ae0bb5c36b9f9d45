package lab

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const (
	trackerPort = 7070
	peerPort    = testbed.PeerPort
)

// rackswarm drives the product through its command line only.
type rackswarm struct {
	bed    *testbed.Testbed
	binary string
}

func newRackswarm(ctx context.Context, bed *testbed.Testbed, options Options) (Distributor, error) {
	product := &rackswarm{bed: bed, binary: options.Binary}
	if hasSkew := len(bed.Scenario.Fleet.ClockOffsets) > 0; hasSkew || product.binary == "" {
		product.binary = filepath.Join(bed.Directory, "rackswarm")
		if err := BuildProduct(ctx, product.binary, hasSkew); err != nil {
			return nil, err
		}
	}
	for _, fleet := range []string{"fleet", "other-fleet"} {
		if _, err := product.runOnOperator(ctx, nil, []string{"init", filepath.Join(bed.Directory, fleet)}); err != nil {
			return nil, err
		}
	}
	return product, nil
}

// expandArgs replaces ${lab} in args with the testbed's directory, which holds
// the credentials in fleet/ and those of an unrelated fleet in other-fleet/.
func (r *rackswarm) expandArgs(args []string) []string {
	expanded := make([]string, len(args))
	for index, arg := range args {
		expanded[index] = strings.ReplaceAll(arg, "${lab}", r.bed.Directory)
	}
	return expanded
}

func (r *rackswarm) listTrackerArgs() []string {
	var args []string
	for _, tracker := range r.bed.Trackers {
		args = append(args, "--tracker", netip.AddrPortFrom(tracker.Address, trackerPort).String())
	}
	return args
}

func (r *rackswarm) buildEnvironment(node *testbed.Node) []string {
	environment := os.Environ()
	if node.Role == testbed.RoleServer {
		environment = append(environment, "GOMAXPROCS="+strconv.Itoa(r.bed.Scenario.Fleet.AgentThreads))
	}
	for pattern, offset := range r.bed.Scenario.Fleet.ClockOffsets {
		if scenario.MatchName([]string{pattern}, node.Name) {
			environment = append(environment, ClockOffsetVariable+"="+offset.String())
		}
	}
	return environment
}

func (r *rackswarm) BuildCommand(node *testbed.Node, extraArgs []string) *exec.Cmd {
	fleet := r.bed.Scenario.Fleet
	var args []string
	switch node.Role {
	case testbed.RoleOperator:
		return nil
	case testbed.RoleTracker:
		args = []string{"tracker", "--listen", fmt.Sprintf("0.0.0.0:%d", trackerPort)}
		for _, link := range r.bed.Network.SiteLinks {
			if !fleet.OmitsSiteLinks {
				args = append(args, "--site-link", link.Name)
			}
		}
	case testbed.RoleOrigin:
		args = slices.Concat([]string{"origin"}, r.listPeerArgs(node), fleet.OriginArgs)
	case testbed.RoleServer:
		args = slices.Concat([]string{"agent"}, r.listPeerArgs(node), listChannelArgs(r.bed.Scenario, node), fleet.AgentArgs)
	}
	args = append(args, "--data-dir", node.DataDirectory, "--credentials", "${lab}/fleet/node")
	command := exec.Command(r.binary, r.expandArgs(append(args, extraArgs...))...) // The testbed kills it.
	command.Env = r.buildEnvironment(node)
	return command
}

// buildMockPeerCommand returns a process of the lab's own binary that stands in for the agent of node.
func (r *rackswarm) buildMockPeerCommand(node *testbed.Node, mode string) *exec.Cmd {
	args := slices.Concat([]string{"mock-peer", mode}, r.listPeerArgs(node), []string{
		"--listen", netip.AddrPortFrom(node.Address, peerPort).String(), "--data-dir", node.DataDirectory, "--credentials", "${lab}/fleet/node",
	})
	command := exec.Command("/proc/self/exe", r.expandArgs(args)...)
	command.Env = r.buildEnvironment(node)
	return command
}

func (r *rackswarm) listPeerArgs(node *testbed.Node) []string {
	site, rack := r.bed.Scenario.Fleet.GetLabels(node.Name, node.GetSite(), node.GetRack())
	args := append(r.listTrackerArgs(), "--listen", fmt.Sprintf("0.0.0.0:%d", peerPort), "--node-name", node.Name, "--site", site)
	if rack != "" {
		args = append(args, "--rack", rack)
	}
	return args
}

func (r *rackswarm) Publish(ctx context.Context, release *Release, step scenario.Step) error {
	args := []string{release.Directory, "--name", release.Name}
	if partial := release.Partial; partial != nil {
		args = []string{partial.Directory, "--name", release.Name, "--base", partial.ParentName}
		for _, path := range partial.DeletedPaths {
			args = append(args, "--delete", path)
		}
	}
	if pieceSize := r.bed.Scenario.Release.PieceSize; pieceSize > 0 {
		args = append(args, "--piece-size", fmt.Sprintf("%dKiB", pieceSize>>10))
	}
	var environment []string
	if step.Copies > 0 { // Unlike a flag, the variable leaves a --binary without --copies usable.
		environment = []string{"RACKSWARM_COPIES=" + strconv.Itoa(step.Copies)}
	}
	_, err := r.runOnOperator(ctx, environment, r.listCommandArgs("publish", append(args, step.Args...)))
	return err
}

// listCommandArgs returns a command line with the operator's credentials, which args may override.
// name includes the subcommand, if there is one.
func (r *rackswarm) listCommandArgs(name string, args []string) []string {
	return r.expandArgs(slices.Concat(strings.Fields(name), []string{"--credentials", "${lab}/fleet/operator"}, r.listTrackerArgs(), args))
}

func (r *rackswarm) runOperatorCommand(ctx context.Context, name string, args ...string) ([]byte, error) {
	return r.runOnOperator(ctx, nil, r.listCommandArgs(name, args))
}

// runOnOperator runs the binary on the operator's host and returns its standard
// output. Ending ctx kills it with SIGKILL.
func (r *rackswarm) runOnOperator(ctx context.Context, environment, args []string) ([]byte, error) {
	log, err := r.bed.Operator.OpenLog()
	if err != nil {
		return nil, err
	}
	defer log.Close()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, r.binary, args...)
	command.Env, command.Stdout, command.Stderr = append(r.buildEnvironment(r.bed.Operator), environment...), &stdout, io.MultiWriter(&stderr, log)
	if err := r.bed.Operator.StartCommand(command); err != nil {
		return nil, err
	}
	if err := command.Wait(); err != nil {
		output := strings.TrimSpace(stderr.String())
		return nil, fmt.Errorf("rackswarm %s: %w: %s", args[0], err, output[strings.LastIndex(output, "\n")+1:])
	}
	return stdout.Bytes(), nil
}
