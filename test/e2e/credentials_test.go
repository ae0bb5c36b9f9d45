package e2e

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/agent"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
)

const credentialsReleaseSize = 256 << 10

// issueCredentials runs certificate issue and returns the new directory.
func issueCredentials(t *testing.T, fleet *Fleet, name string, args ...string) string {
	t.Helper()
	output := t.TempDir()
	fleet.MustRun(append([]string{"certificate", "issue", name, "--output-dir", output}, args...)...)
	return filepath.Join(output, name)
}

func copyCredentials(t *testing.T, directory string) string {
	t.Helper()
	duplicate := t.TempDir()
	require.NoError(t, os.CopyFS(duplicate, os.DirFS(directory)))
	return duplicate
}

func readSerial(t *testing.T, directory string) string {
	t.Helper()
	var document struct{ Serial string }
	require.NoError(t, json.Unmarshal([]byte(Run(t, "certificate", "show", directory, "--json").RequireSuccess(t).Stdout), &document))
	return document.Serial
}

// runWithCredentials is Fleet.Run with another credentials directory.
func runWithCredentials(t *testing.T, fleet *Fleet, directory string, args ...string) Result {
	t.Helper()
	return Run(t, slices.Concat(args, []string{"--credentials", directory}, fleet.listTrackerArgs())...)
}

// publishEverywhere publishes a new release and requires it on every agent.
func publishEverywhere(t *testing.T, fleet *Fleet, name string, seed byte) string {
	t.Helper()
	source := WriteRelease(t, seed, credentialsReleaseSize)
	fleet.MustRun("publish", source, "--name", name, "--wait")
	fleet.RequireActive(source)
	return source
}

func TestCredentialCommandsRefuseBadInput(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	output := t.TempDir()
	runIssue := func(directory string, args ...string) Result {
		return Run(t, append([]string{"certificate", "issue", "--output-dir", output, "--credentials", directory}, args...)...)
	}

	Run(t, "init", filepath.Dir(fleet.NodeCredentials)).RequireFailure(t, 1, "already exists")
	runIssue(fleet.NodeCredentials, "a").RequireFailure(t, 1, "requires the authority key")
	runIssue(issueCredentials(t, fleet, "alice", "--operator", "--offline"), "a").RequireFailure(t, 1, "requires the authority key")
	runIssue(fleet.OperatorCredentials, "../a").RequireFailure(t, 2, `name "../a"`)
	runIssue(fleet.OperatorCredentials, "a", "--lifetime-days", "0").RequireFailure(t, 2, "0 days")
	runIssue(fleet.OperatorCredentials, "a", "a").RequireFailure(t, 1, "never overwritten")
	Run(t, "certificate", "renew", NewFleet(t).NodeCredentials, "--credentials", fleet.OperatorCredentials).RequireFailure(t, 1, "another fleet")

	movedKey := filepath.Join(t.TempDir(), "offline.key")
	require.NoError(t, os.Rename(filepath.Join(fleet.OperatorCredentials, credentials.AuthorityKeyFile), movedKey))
	runIssue(fleet.OperatorCredentials, "b").RequireFailure(t, 1, "requires the authority key")
	runIssue(fleet.OperatorCredentials, "b", "--authority-key", movedKey).RequireSuccess(t)
}

func TestKeyRotationReachesOfflineAndNewServers(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	backup := copyCredentials(t, fleet.OperatorCredentials)
	fleet.MustRun("trackers", "init")
	colleague := issueCredentials(t, fleet, "alice", "--operator")
	runWithCredentials(t, fleet, colleague, "publish", WriteRelease(t, 1, credentialsReleaseSize), "--name", "v1", "--wait").RequireSuccess(t)
	runWithCredentials(t, fleet, fleet.NodeCredentials, "rotate-key").RequireFailure(t, 1, "requires the authority key")
	offline := fleet.Agents[1]
	offline.Stop()

	require.Contains(t, fleet.MustRun("rotate-key").Stdout, "key generation 2")
	runWithCredentials(t, fleet, colleague, "pause").RequireFailure(t, 1, "key rotation")

	// The operator's host is lost, and the backup holds the key of generation 1.
	replaced := fleet.OperatorCredentials
	fleet.OperatorCredentials = backup
	require.Contains(t, fleet.MustRun("rotate-key").Stdout, "key generation 3")
	runWithCredentials(t, fleet, replaced, "pause").RequireFailure(t, 1, "key rotation")

	source := WriteRelease(t, 2, credentialsReleaseSize)
	runWithCredentials(t, fleet, issueCredentials(t, fleet, "alice", "--operator"), "publish", source, "--name", "v2").RequireSuccess(t)
	offline.Start()
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("runs v2", func(server ServerStatus) bool { return server.ActiveRelease == "v2" })
	fleet.RequireActive(source)
}

func TestKeyRotationRecoversFromHighestSequenceNumber(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	unauthorized := publishEverywhere(t, fleet, "unauthorized", 1)
	legitimate := publishEverywhere(t, fleet, "v1", 2)

	// A copy of the key reactivates the first release at the highest position.
	stolen, err := credentials.Load(copyCredentials(t, fleet.OperatorCredentials))
	require.NoError(t, err)
	dialer := transport.NewDialer(stolen, transport.Options{})
	defer dialer.Close()
	trackers := trackerclient.NewClient([]string{fleet.Trackers[0].Address}, dialer)
	head, err := trackers.GetHead(t.Context())
	require.NoError(t, err)
	state, err := record.DeriveChild(stolen, head.Newest)
	require.NoError(t, err)
	state.Position.Sequence, state.Position.Nonce = math.MaxUint64, math.MaxUint64
	channel := state.GetChannel(record.DefaultChannel)
	*channel.Active = channel.Recent[slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Name == "unauthorized" })]
	channel.Active.Position = state.Position
	highest, err := record.Sign(stolen, state)
	require.NoError(t, err)
	// The group commits no such record, but a node takes it by gossip with node credentials.
	node, err := credentials.Load(fleet.NodeCredentials)
	require.NoError(t, err)
	nodeDialer := transport.NewDialer(node, transport.Options{})
	defer nodeDialer.Close()
	submitHighest := func(dialer *transport.Dialer) error {
		request := &agentpb.GossipRequest{Envelope: highest.Envelope}
		return dialer.Call(t.Context(), fleet.Agents[0].Address, agent.GossipPath, request, &agentpb.GossipResponse{}, trackerpb.MaxMessageSize)
	}
	require.NoError(t, submitHighest(nodeDialer))
	fleet.WaitUntilServers("runs the unauthorized release", func(server ServerStatus) bool { return server.ActiveRelease == "unauthorized" })
	fleet.RequireActive(unauthorized)
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "rotate-key")

	require.Contains(t, fleet.MustRun("rotate-key").Stdout, `"unauthorized" stays active`)
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(legitimate)
	require.True(t, transport.IsAuthenticationError(submitHighest(dialer)))

	// An emptied tracker learns the rotation from the nodes.
	fleet.Trackers[0].Kill()
	fleet.Trackers[0].EraseDataDirectory()
	fleet.Trackers[0].Start()
	fleet.WaitUntilRegistered()
	require.True(t, transport.IsAuthenticationError(submitHighest(dialer)))
	publishEverywhere(t, fleet, "v2", 3)
}

func TestRevokedServerReceivesNoRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	hostCredentials := issueCredentials(t, fleet, "agent-3")
	revoked := fleet.StartAgent("ams", "r1", "--credentials", hostCredentials)
	fleet.WaitUntilRegistered()
	first := publishEverywhere(t, fleet, "v1", 1)

	fleet.Run("certificate", "revoke", readSerial(t, fleet.NodeCredentials)).RequireFailure(t, 1, "is used by 4 nodes", "--force")
	fleet.Run("certificate", "revoke", readSerial(t, fleet.OperatorCredentials)).RequireFailure(t, 1, "rotate-key")
	result := fleet.MustRun("certificate", "revoke", readSerial(t, hostCredentials))
	require.Contains(t, result.Stderr, "agent-3")
	require.Contains(t, fleet.MustRun("certificate", "revoke", readSerial(t, hostCredentials)).Stdout, "in total: 1.")
	fleet.MustRun("remove-node", "agent-3")

	fleet.Agents = fleet.Agents[:2]
	second := publishEverywhere(t, fleet, "v2", 2)
	revoked.WaitForStderr("peer refused this certificate")
	revoked.RequireActive(first)

	// A new certificate readmits the server without a restart, but not by a routine renewal.
	Run(t, "certificate", "renew", hostCredentials, "--credentials", fleet.OperatorCredentials).RequireFailure(t, 1, "is revoked", "--readmit")
	Run(t, "certificate", "renew", hostCredentials, "--credentials", fleet.OperatorCredentials, "--readmit").RequireSuccess(t)
	fleet.Agents = append(fleet.Agents, revoked)
	fleet.WaitUntilServers("runs v2", func(server ServerStatus) bool { return server.ActiveRelease == "v2" })
	fleet.RequireActive(second)
}

func TestCertificateIsRenewedWithoutRestart(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	renewCertificates := func(args ...string) {
		Run(t, append([]string{"certificate", "renew", "--credentials", fleet.OperatorCredentials}, args...)...).RequireSuccess(t)
	}
	renewCertificates(fleet.NodeCredentials, "--lifetime-days", "3")
	expiringSerial := readSerial(t, fleet.NodeCredentials)
	fleet.StartTracker()
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	fleet.StartAgent("ams", "r2")
	fleet.WaitUntilRegistered()
	publishEverywhere(t, fleet, "v1", 1)
	require.Contains(t, fleet.MustRun("status").Stdout, "certificate expires")

	renewCertificates(fleet.NodeCredentials, fleet.OperatorCredentials, "--tracker", fleet.Trackers[0].Address)
	WaitUntil(t, "no node reports the expiring certificate", func() bool {
		return !strings.Contains(fleet.MustRun("status", "--json").Stdout, expiringSerial)
	})
	require.NotContains(t, fleet.MustRun("status").Stdout, "certificate expires")

	// This closes every connection, since all were opened with that certificate.
	fleet.MustRun("certificate", "revoke", expiringSerial)
	publishEverywhere(t, fleet, "v2", 2)
}

func TestHostCertificateIsBoundToNodeName(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartAgent("ams", "r1", "--credentials", issueCredentials(t, fleet, "agent-9")).Wait().RequireFailure(t, 1, `issued to node "agent-9"`)
}

func TestNewAuthorityKeepsTheReleases(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	source := publishEverywhere(t, fleet, "v1", 1)
	replacement := NewFleet(t)
	fleet.OperatorCredentials = replacement.OperatorCredentials
	for _, node := range slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents) {
		node.Stop()
		node.Args = append(node.Args, "--credentials", replacement.NodeCredentials)
		node.Start()
		node.Wait().RequireFailure(t, 1, "used with other credentials")
		if node == fleet.Trackers[0] {
			node.EraseDataDirectory()
		}
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "state")))
		node.Start()
	}
	fleet.WaitUntilRegistered()
	fleet.RequireActive(source)

	require.Contains(t, fleet.MustRun("publish", source, "--name", "v1", "--wait").Stderr, "0 B of")
	for _, server := range fleet.GetStatus().Servers {
		require.Zero(t, server.DownloadedBytes)
	}
	publishEverywhere(t, fleet, "v2", 2)
}

func TestNewAuthoritySignsTheReleaseOfACordonedServer(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	cordoned, olderSource := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", olderSource, "--name", "v1", "--wait")
	fleet.MustRun("cordon", cordoned.Name)
	activeSource := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", activeSource, "--name", "v2", "--wait")

	nodes, replacement := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents), NewFleet(t)
	fleet.OperatorCredentials = replacement.OperatorCredentials
	for _, node := range nodes {
		node.Stop()
		node.Args = append(node.Args, "--credentials", replacement.NodeCredentials)
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "state")))
	}
	fleet.Trackers[0].EraseDataDirectory()
	for _, node := range nodes {
		node.Start()
	}
	fleet.WaitUntilRegistered()
	fleet.MustRun("cordon", cordoned.Name)
	fleet.MustRun("publish", olderSource, "--name", "v1", "--stage")
	fleet.WaitUntilServers("has staged v1", func(server ServerStatus) bool { return server.State == "staged" })
	fleet.MustRun("publish", activeSource, "--name", "v2", "--wait")
	WaitUntil(t, "the cordoned server has staged v2", func() bool {
		return slices.ContainsFunc(fleet.GetStatus().Servers, func(server ServerStatus) bool { return server.Name == cordoned.Name && server.State == "staged" })
	})
	WaitUntil(t, "verify accepts v1 on the cordoned server", func() bool {
		result := Run(t, "verify", "--data-dir", cordoned.DataDirectory, "--credentials", replacement.NodeCredentials)
		return result.ExitCode == 0 && strings.Contains(result.Stdout, `Release "v1" matches`)
	})
}
