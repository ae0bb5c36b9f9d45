package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// describeVariantRollout has a server in rack r1 that has largeBytes of a variant of 3,000 bytes, and one in r2 that has smallBytes of a variant of 1,000.
func describeVariantRollout(largeBytes, smallBytes int64) *fleetstatus.Rollout {
	variants := []record.Release{{Variant: "gpu=a", ManifestDigest: manifest.Digest{1}, SizeBytes: 3000}, {Variant: "gpu=b", ManifestDigest: manifest.Digest{2}, SizeBytes: 1000}}
	release := new(fixture.NewRelease("v1", 1).WithVariants(variants))
	snapshot := fixture.NewSnapshot(record.Channel{Active: release},
		fixture.NewServer("ams/r1/a", fixture.WithDownload(&variants[0], largeBytes, 1)), fixture.NewServer("ams/r2/b", fixture.WithDownload(&variants[1], smallBytes, 1)))
	snapshot.Nodes[0].Labels, snapshot.Nodes[1].Labels = "gpu=a", "gpu=b"
	snapshot.Links = []*trackerpb.LinkCounter{
		fixture.NewLinkCounter(fleetstatus.NewIngressLinkID("", "ams", "r1"), largeBytes, 1), fixture.NewLinkCounter(fleetstatus.NewIngressLinkID("", "ams", "r2"), smallBytes, 1),
		fixture.NewLinkCounter(fleetstatus.NewIngressLinkID("fra", "ams", ""), largeBytes+smallBytes, 1),
	}
	snapshot.Releases = []*trackerpb.ReleaseTraffic{{Channel: record.DefaultChannel, RolloutId: release.Name, Links: snapshot.Links}}
	return snapshot.DescribeRollout(record.DefaultChannel, release)
}

func TestCopyOnALinkIsTheVariantsThatAreNeededBehindIt(t *testing.T) {
	links := describeVariantRollout(1500, 500).Links
	require.Len(t, links, 3)
	for _, link := range links {
		require.InDelta(t, 0.5, link.Copies, 0.001, link.String())
	}
}

func TestRackWithTheLargerVariantIsNotTheSlowest(t *testing.T) {
	even := describeVariantRollout(900, 900)
	require.Nil(t, even.SlowestRack)
	require.Empty(t, even.Stragglers)
	require.Equal(t, "ams/r2", describeVariantRollout(1200, 500).SlowestRack.String())
	require.Equal(t, "ams/r1", describeVariantRollout(300, 1000).SlowestRack.String())
}
