package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// addVariants gives release two verified variants, and resolves it.
func (s *testServer) addVariants(release *record.Release) {
	var contents []record.Release
	for _, name := range []string{"gpu=h100", record.DefaultVariant} {
		content := record.Release{Variant: name, ManifestDigest: manifest.ComputeDigest([]byte(release.Name + name))}
		contents, s.inputs.VerifiedIDs = append(contents, content), append(s.inputs.VerifiedIDs, content.GetID())
	}
	*release = *new(release.WithVariants(contents)).ResolveVariant(s.config.Self.Labels)
}

func (s *testServer) restartWithLabels(labels topology.Labels) {
	s.config.Self.Labels = labels
	releases := s.channel.ListReleases()
	for index := range s.channel.PastRollouts {
		releases = append(releases, &s.channel.PastRollouts[index].Release)
	}
	for _, release := range releases {
		*release = *release.JoinVariants().ResolveVariant(labels)
	}
	s.restartProcess()
}

func newVariantServer(labels topology.Labels) *testServer {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.restartWithLabels(labels)
	s.addVariants(s.publishRelease("v2"))
	s.runActions()
	return s
}

func TestOtherLabelsActivateTheirVariantAtTheSamePosition(t *testing.T) {
	for _, labels := range [][2]topology.Labels{{"gpu=h100", "gpu=a100"}, {"gpu=a100", "gpu=h100"}} {
		s := newVariantServer(labels[0])
		previous := s.Current
		s.restartWithLabels(labels[1])
		require.Zero(t, s.getReport().ActivePosition)
		require.Empty(t, s.startAction(), "the switch needs a grant")
		require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
		require.Equal(t, previous.Position, s.getReport().ActivePosition)
		require.NotEqual(t, previous.Variant, s.Current.Variant)
	}
}

func TestUnrelatedLabelRepeatsNoHook(t *testing.T) {
	s := newVariantServer("gpu=h100")
	s.restartWithLabels("gpu=h100,pool=batch")
	require.Empty(t, s.runActions())
}

func TestRelabeledCanaryTakesItsVariantOfTheStagedRelease(t *testing.T) {
	s := newVariantServer("gpu=h100")
	s.stageOnSelf("v3")
	s.addVariants(s.channel.Staged)
	s.channel.Canaries = []record.Selector{{Labels: "gpu=h100"}}
	s.runActions()
	s.restartWithLabels("gpu=a100")
	s.RequestReload()
	s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Staged.Position}
	require.Empty(t, s.runActions(), "it neither goes back nor reloads")
	require.Contains(t, s.getReport().Reason, `variant "gpu=h100" of release "v3"`)
	s.inputs.Assignment.BlockedPositions = nil
	require.Equal(t, []string{"switch v3", "load v3"}, s.runActions())
	require.Equal(t, record.DefaultVariant, s.Current.Variant)
}

func TestOtherVariantWithEqualFilesRunsTheHook(t *testing.T) {
	s := newTestServer(Config{})
	s.restartWithLabels("gpu=h100")
	release := s.publishRelease("v2")
	contents := []record.Release{{Variant: "gpu=h100", ManifestDigest: release.ManifestDigest}, {Variant: "gpu=a100", ManifestDigest: release.ManifestDigest}}
	*release = *new(release.WithVariants(contents)).ResolveVariant("gpu=h100")
	s.runActions()
	s.restartWithLabels("gpu=a100")
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}

func TestRevertSkipsTheVariantOfEarlierLabels(t *testing.T) {
	s := newVariantServer("gpu=h100")
	s.addVariants(s.publishRelease("bad"))
	s.restartWithLabels("gpu=a100")
	s.failingActions = []string{"load bad"}
	require.Equal(t, []string{"switch bad", "load bad", "switch v2", "load v2"}, s.runActions())
	require.Equal(t, record.DefaultVariant, s.Current.Variant)
}

func TestCordonAndPauseDelayAnotherVariantOfARollback(t *testing.T) {
	s := newVariantServer("gpu=h100")
	s.restartWithLabels("gpu=a100")
	s.channel.Active.IsRollback, s.channel.Recent = true, []record.Release{*s.channel.Active}
	s.inputs.Fleet.CordonedNames = []string{s.config.Self.Name}
	require.Empty(t, s.runActions(), "cordoned")
	s.inputs.Fleet.CordonedNames, s.inputs.Fleet.Limits.IsPaused = nil, true
	require.Empty(t, s.runActions(), "paused")
	require.Contains(t, s.getReport().Reason, ReasonPaused)
	s.inputs.Fleet.Limits.IsPaused = false
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
}
