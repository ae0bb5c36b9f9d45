package record

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollbackToALaterReleaseIsAFallbackOnlyAfterARollback(t *testing.T) {
	for _, wasRollback := range []bool{false, true} {
		running, correction := Release{Name: "v1", IsRollback: wasRollback}, Release{Name: "v2", IsRollback: true}
		state := State{Channels: map[string]Channel{DefaultChannel: {PastRollouts: []PastRollout{{Release: running}}}}}
		state.Names = state.Names.Bind(DefaultChannel, running).Bind(DefaultChannel, correction)
		require.Equal(t, wasRollback, state.IsFallback(DefaultChannel, running.Name, &correction))
	}
}

func TestRollbackFromARestagedReleaseIsAFallback(t *testing.T) {
	restaged, fix := Release{Name: "v2"}, Release{Name: "v1.1"}
	state := State{Channels: map[string]Channel{DefaultChannel: {PastRollouts: []PastRollout{{Release: restaged}, {Release: fix}}}}}
	state.Names = state.Names.Bind(DefaultChannel, restaged).Bind(DefaultChannel, fix)
	require.True(t, state.IsFallback(DefaultChannel, restaged.Name, &Release{Name: fix.Name, IsRollback: true}))
}

func TestRecallOfARestagedCanaryIsAFallback(t *testing.T) {
	for sequence, expected := range map[uint64]bool{1: false, 3: true} {
		restaged, fix := Release{Name: "v2", Position: Position{Sequence: sequence}}, Release{Name: "v1.1", Position: Position{Sequence: 2}}
		state := State{Channels: map[string]Channel{DefaultChannel: {Recent: []Release{restaged}, PastRollouts: []PastRollout{{Release: fix}}}}}
		state.Names = state.Names.Bind(DefaultChannel, restaged).Bind(DefaultChannel, fix)
		require.Equal(t, expected, state.IsFallback(DefaultChannel, restaged.Name, &Release{Name: fix.Name, IsRollback: true}))
	}
}
