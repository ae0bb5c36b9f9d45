package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
)

func newRelease(name string, sequence uint64) *record.Release {
	return &record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), Position: record.Position{Sequence: sequence}}
}

func newPublications(upload *record.Release) []record.Publication {
	return []record.Publication{{ReleaseName: upload.Name, Position: upload.Position, RenewedPosition: upload.Position, Upload: upload}}
}

func TestChannelNeedsTheReleasesThatTheServiceMayRun(t *testing.T) {
	good, failed, fix := newRelease("good", 1), newRelease("failed", 2), newRelease("fix", 3)
	status := activation.Status{ReleaseID: failed.GetID(), Position: failed.Position, LastGoodDigest: good.GetID()}
	for target, expectedPending := range map[*record.Release]*record.Release{failed: nil, fix: fix} {
		channel := newChannelPlan(record.DefaultChannel, record.Channel{Active: target}, topology.Member{}, status)
		require.Equal(t, []manifest.Digest{failed.GetID(), good.GetID()}, channel.describeNeeds().RunningIDs)
		require.Equal(t, expectedPending, channel.describeNeeds().Pending)
	}
}

func TestPlanOrdersReleasesByPriority(t *testing.T) {
	active, staged, uploading := newRelease("active", 1), newRelease("staged", 2), newRelease("uploading", 3)
	state := record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: active, Staged: staged, Publications: newPublications(uploading), Canaries: []record.Selector{{Server: "canary"}}}}}
	for _, test := range []struct {
		name           string
		state          record.State
		self           topology.Member
		expectedTarget *record.Release
		expectedOrder  []*record.Release
	}{
		{"server", state, topology.Member{Name: "other"}, active, []*record.Release{active, staged, uploading}},
		{"canary", state, topology.Member{Name: "canary"}, staged, []*record.Release{staged, active, uploading}},
		{"first upload", record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Publications: newPublications(uploading)}}}, topology.Member{}, nil, []*record.Release{uploading}},
	} {
		t.Run(test.name, func(t *testing.T) {
			actual := newChannelPlan(record.DefaultChannel, test.state.GetChannel(record.DefaultChannel), test.self, activation.Status{})
			require.Equal(t, test.expectedTarget, actual.target)
			require.Equal(t, test.expectedOrder, actual.releases)
		})
	}
}
