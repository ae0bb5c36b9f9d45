package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestRollbackFromAReleaseWithdrawsNoLaterOne(t *testing.T) {
	t.Parallel()
	v1, v2, v3 := &record.Release{Name: "v1", IsRollback: true}, &record.Release{Name: "v2"}, &record.Release{Name: "v3"}
	state := &record.State{ActionChannel: record.DefaultChannel}
	for _, name := range []string{"v1", "failed", "v2", "v3"} {
		state.Names = state.Names.Bind(record.DefaultChannel, record.Release{Name: name, ManifestDigest: [32]byte{1}})
	}
	for name, test := range map[string]struct {
		current       record.Channel
		isNeeded      bool
		expectedError error
	}{
		"active":                    {current: record.Channel{Active: v2}, isNeeded: true},
		"staged":                    {current: record.Channel{Active: v1, Staged: v2}, isNeeded: true},
		"own upload":                {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "v2"}}}, isNeeded: true},
		"interrupted upload":        {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "v3", IsInterrupted: true}}}, isNeeded: true},
		"lapsed upload":             {current: record.Channel{Active: v2, Publications: []record.Publication{{ReleaseName: "lapsed"}}}, isNeeded: true},
		"earlier attempt committed": {current: record.Channel{Active: v1}},
		"fix published":             {current: record.Channel{Active: v3}, expectedError: ErrSuperseded},
		"staged again after a fix":  {current: record.Channel{Active: v3, Staged: v2}, expectedError: ErrSuperseded},
		"staged after a canary":     {current: record.Channel{Active: v1, Staged: v2, EarlierCanaries: []record.EarlierCanary{{Release: *v3}}}, expectedError: ErrSuperseded},
		"older canary":              {current: record.Channel{Active: v1, Staged: v2, EarlierCanaries: []record.EarlierCanary{{Release: record.Release{Name: "failed"}}}}, isNeeded: true},
		"staged after a failure":    {current: record.Channel{Active: &record.Release{Name: "failed"}, Staged: v2}, isNeeded: true},
		"fix staged":                {current: record.Channel{Active: v2, Staged: v3}, expectedError: ErrSuperseded},
		"fix uploading":             {current: record.Channel{Active: v1, Staged: v2, Publications: []record.Publication{{ReleaseName: "v3"}}}, expectedError: ErrSuperseded},
	} {
		channel := &channelEdit{Channel: test.current, next: state, isLapsed: func(publication record.Publication) bool { return publication.ReleaseName == "lapsed" }}
		isNeeded, err := channel.checkNewestRelease("v2", "v1")
		require.ErrorIs(t, err, test.expectedError, name)
		require.Equal(t, test.isNeeded, isNeeded, name)
	}
}
