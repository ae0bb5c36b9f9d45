package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestServerShowsTheNameThatARecoveryGaveItsRelease(t *testing.T) {
	selected, rejected := fixture.NewRelease("v2", 3), fixture.NewRelease("other content", 2)
	renamed := *rejected
	rejected.Name, renamed.Name = "v2", "v2~"+rejected.ManifestDigest.String()[:8]
	duplicate := *rejected
	duplicate.Name = "v2-copy"
	snapshot := fixture.NewSnapshot(record.Channel{Active: selected, Recent: []record.Release{*selected, renamed}})
	for expectedName, running := range map[string]*record.Release{"v2": selected, renamed.Name: rejected, duplicate.Name: &duplicate} {
		server := fixture.NewServer("a", fixture.WithActive(running, fleetstatus.HookSucceeded))
		require.Equal(t, expectedName, snapshot.DescribeNode(&server, record.DefaultChannel, selected).ActiveRelease)
	}
}
