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

func TestPlanOrdersReleasesByPriority(t *testing.T) {
	active, staged, uploading := newRelease("active", 1), newRelease("staged", 2), newRelease("uploading", 3)
	state := record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Active: active, Staged: staged, Uploading: uploading, Canaries: []record.Selector{{Server: "canary"}}}}}
	for _, test := range []struct {
		name           string
		state          record.State
		self           topology.Member
		expectedTarget *record.Release
		expectedOrder  []*record.Release
	}{
		{"server", state, topology.Member{Name: "other"}, active, []*record.Release{active, staged, uploading}},
		{"canary", state, topology.Member{Name: "canary"}, staged, []*record.Release{staged, active, uploading}},
		{"origin", state, topology.Member{Name: "canary", IsOrigin: true}, nil, []*record.Release{active, staged, uploading}},
		{"first upload", record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Uploading: uploading}}}, topology.Member{}, nil, []*record.Release{uploading}},
	} {
		t.Run(test.name, func(t *testing.T) {
			actual := newChannelPlan(record.DefaultChannel, test.state.GetChannel(record.DefaultChannel), test.self, activation.Status{})
			require.Equal(t, test.expectedTarget, actual.target)
			require.Equal(t, test.expectedOrder, actual.releases)
		})
	}
}

func TestOriginRetainsNewestDistinctReleases(t *testing.T) {
	v1, v2, v3, rolledBack := newRelease("v1", 1), newRelease("v2", 2), newRelease("v3", 3), newRelease("v1", 4)
	history := []*record.Record{
		{State: record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{*v2, *v1}}}}},
		{State: record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{*rolledBack, *v3}}}}},
	}
	require.Equal(t, []manifest.Digest{v1.ManifestDigest, v3.ManifestDigest}, listNewestDigests(history, 2))
	require.Equal(t, []manifest.Digest{v1.ManifestDigest, v3.ManifestDigest, v2.ManifestDigest}, listNewestDigests(history, 8))
}

func TestManifestContentAcceptsOnlyTheSignedBytes(t *testing.T) {
	encoded := []byte("signed manifest")
	content := newManifestContent(manifest.ComputeDigest(encoded), len(encoded))
	require.ErrorIs(t, content.WritePiece(0, []byte("forged manifest")), manifest.ErrHashMismatch)
	_, err := content.ReadPiece(0, nil)
	require.Error(t, err)

	require.NoError(t, content.WritePiece(0, encoded))
	require.NoError(t, content.WritePiece(0, encoded), "the endgame may deliver a piece twice")
	actual, err := content.ReadPiece(0, make([]byte, len(encoded)))
	require.NoError(t, err)
	require.Equal(t, encoded, actual)
}
