package e2e

import (
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var uploadedBytesPattern = regexp.MustCompile(`(?m)^rackswarm_node_uploaded_bytes_total (\S+)$`)

// A pullCrowd is pulls of one rack that wait in a paused fleet, whose only holder is the origin. The first is their scheduler.
type pullCrowd struct {
	*Fleet

	source, metricsAddress string
	pulls                  []*Process
	outputs                []string
}

func startPullCrowd(t *testing.T, sizeBytes int, rackIngress string, extraArgs ...[]string) *pullCrowd {
	t.Helper()
	c := &pullCrowd{Fleet: NewFleet(t), source: WriteRelease(t, 1, sizeBytes), metricsAddress: ReserveAddress(t)}
	c.StartTracker()
	c.StartOrigin("ams", "--metrics-listen", c.metricsAddress)
	c.WaitUntilRegistered()
	c.MustRun("publish", c.source, "--name", "v1", "--piece-size", "64KiB")
	c.MustRun("limit", "--rack-ingress", rackIngress)
	c.MustRun("pause")
	credentialsDirectories := []string{issueCredentials(t, c.Fleet, "ci", "--downloader"), c.OperatorCredentials}
	for index, args := range extraArgs {
		c.outputs = append(c.outputs, t.TempDir())
		c.pulls = append(c.pulls, Start(t, slices.Concat([]string{
			"pull", "v1", "--output-dir", c.outputs[index], "--site", "ams", "--rack", "r2", "--credentials", credentialsDirectories[index%2],
		}, args, c.listTrackerArgs())...))
		if index == 0 {
			c.pulls[0].WaitForStderr("the fleet is paused")
		}
	}
	for _, pull := range c.pulls {
		pull.WaitForStderr("the fleet is paused")
	}
	return c
}

func (c *pullCrowd) readUploadedBytes(t *testing.T) float64 {
	t.Helper()
	_, page := fetchPage(t, c.metricsAddress, "/metrics")
	match := uploadedBytesPattern.FindStringSubmatch(page)
	require.NotNil(t, match, page)
	uploadedBytes, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return uploadedBytes
}

func (c *pullCrowd) requireSuccess(t *testing.T, firstIndex int) {
	t.Helper()
	for index := firstIndex; index < len(c.pulls); index++ {
		c.pulls[index].Wait().RequireSuccess(t)
		requireSameTree(t, c.source, c.outputs[index])
	}
}

func TestConcurrentPullsSharePieces(t *testing.T) {
	t.Parallel()
	const sizeBytes = 4 << 20
	crowd := startPullCrowd(t, sizeBytes, "16Mbit", make([][]string, 6)...)
	require.Empty(t, crowd.GetStatus().Servers)
	crowd.MustRun("resume")
	crowd.requireSuccess(t, 0)
	require.Less(t, crowd.readUploadedBytes(t), 2.0*sizeBytes)
}

func TestConcurrentPullsFinishWithoutTheirSchedulerAndTheTracker(t *testing.T) {
	t.Parallel()
	const sizeBytes = 4 << 20
	crowd := startPullCrowd(t, sizeBytes, "8Mbit", nil, nil, nil, []string{"--peer-listen", "off"})
	crowd.MustRun("resume")
	WaitUntil(t, "the pulls have started", func() bool { return crowd.readUploadedBytes(t) > sizeBytes/2 })
	crowd.Trackers[0].Kill()
	crowd.pulls[0].Kill()
	crowd.requireSuccess(t, 1)
}
