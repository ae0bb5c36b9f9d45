package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestSignedRecordIsFoundForEveryReleaseThatAServerCanActivate(t *testing.T) {
	release := record.Release{Name: "v1"}
	for name, channel := range map[string]record.Channel{
		"earlier canary":    {EarlierCanaries: []record.EarlierCanary{{Release: release}}},
		"replaced rollback": {ReplacedRollback: &release},
		"past rollout":      {PastRollouts: []record.PastRollout{{Release: release}}},
	} {
		stored := &record.Record{State: record.State{Channels: map[string]record.Channel{"a": channel}}}
		found := findRelease(stored, "a", func(other *record.Release) bool { return other.Name == release.Name })
		require.Equal(t, &release, found, name)
	}
}
