package record

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func buildNamedRelease(name, content string) Release {
	return Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(content)), Position: Position{Generation: 1, Sequence: 5}}
}

func bindNames(releases ...Release) (names NameTable) {
	for _, release := range releases {
		names = append(names, NameTable{}.Bind(DefaultChannel, release)...)
	}
	return names
}

func discardNames(selected, discarded NameTable, epoch uint64) NameTable {
	return selected.MergeDiscarded(discarded).MarkDiscarded(selected, []NameTable{discarded}, Position{Generation: 1, Epoch: epoch, Sequence: 1})
}

func TestReleaseIsDiscardedUntilACommandSelectsIt(t *testing.T) {
	common, own, homonym, other := buildNamedRelease("v1", "1"), buildNamedRelease("v2", "2"), buildNamedRelease("v2", "other"), buildNamedRelease("x", "x")
	selected := bindNames(common, own)
	recovered := discardNames(selected, bindNames(common, homonym, other), 2)
	listDiscarded := func(names NameTable) (isDiscarded []bool) {
		for _, release := range []Release{common, own, homonym, other} {
			isDiscarded = append(isDiscarded, names.IndexDiscardMarkers().IsDiscarded(DefaultChannel, &release))
		}
		return isDiscarded
	}
	require.Equal(t, []bool{false, false, true, true}, listDiscarded(recovered))
	require.Equal(t, []bool{false, true, false, false}, listDiscarded(discardNames(bindNames(common, homonym, other), recovered, 3)),
		"a second recovery selects the history that the first has discarded")
	other.SelectedPosition = Position{Generation: 1, Epoch: 2, Sequence: 1}
	require.Equal(t, []bool{false, false, true, false}, listDiscarded(recovered))
}

func TestDiscardedNamesEvictNoSelectedName(t *testing.T) {
	var own, others []Release
	for index := range MaxNameCount {
		own, others = append(own, buildNamedRelease(fmt.Sprint("v", index), "")), append(others, buildNamedRelease(fmt.Sprint("x", index), ""))
	}
	for _, ownCount := range []int{1, MaxNameCount / 2, MaxNameCount - 2*minDiscardedEntryCount} {
		names := discardNames(bindNames(own[:ownCount]...), bindNames(others...), 1)
		require.NoError(t, names.validate())
		for _, name := range []string{own[0].Name, others[len(others)-1].Name} {
			_, isBound := names.FindBinding(DefaultChannel, name)
			require.True(t, isBound, "%s beside %d selected names", name, ownCount)
		}
		require.True(t, names.IndexDiscardMarkers().IsDiscarded(DefaultChannel, &others[len(others)-1]))
	}
}

func TestHistoryLookupPrefersTheSelectedManifestOfEqualFiles(t *testing.T) {
	own, recut := buildNamedRelease("v2", "2"), buildNamedRelease("v2", "other cuts")
	own.Fingerprint, recut.Fingerprint = 7, 7
	var history []*Record
	for _, release := range []Release{own, recut} {
		history = append(history, &Record{State: State{Channels: map[string]Channel{DefaultChannel: {Recent: []Release{release}}}}})
	}
	state := State{Names: discardNames(bindNames(own), bindNames(recut), 1)}
	require.Equal(t, &own, state.FindInHistory(history, DefaultChannel, "v2"))
}
