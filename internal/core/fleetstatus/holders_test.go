package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestReportListsEveryReleaseThatANodeMayRetain(t *testing.T) {
	const heldCount = record.MaxChannelCount * 512
	details, _ := fleetstatus.EncodeReport(&fleetstatus.Report{HeldDigests: make([]manifest.Digest, heldCount)})
	require.NoError(t, fleetstatus.ValidateDetails(details))
	require.Len(t, details.GetHeldDigests(), heldCount)
}

func TestOriginCountsAsAHolderOnlyWithEveryVariant(t *testing.T) {
	digests := []manifest.Digest{{1}, {2}}
	release := fleetstatustest.NewRelease("v1", 1).WithVariants([]record.Release{{Variant: "gpu=a100", ManifestDigest: digests[0]}, {Variant: "gpu=h100", ManifestDigest: digests[1]}})
	server, oldOrigin, newOrigin := fleetstatustest.NewServer("a"), fleetstatustest.NewOrigin("old"), fleetstatustest.NewOrigin("new")
	server.Labels, server.Report.HeldDigests, oldOrigin.Report.HeldDigests = "gpu=a100", digests[:1], digests
	for heldCount, expected := range map[int]int{1: 2, 2: 3} {
		newOrigin.Report.HeldDigests = digests[:heldCount]
		snapshot := fleetstatustest.NewSnapshot(record.Channel{Active: &release, Recent: []record.Release{release}}, server, oldOrigin, newOrigin)
		require.Equal(t, expected, snapshot.DescribeHistory(nil, record.DefaultChannel, newFinder("")).Entries[0].HolderCount, "%d variants", heldCount)
	}
}
