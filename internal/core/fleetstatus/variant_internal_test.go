package fleetstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestOriginHoldsThePlanRollbackWithAllOfItsVariants(t *testing.T) {
	digests := []manifest.Digest{{1}, {2}}
	release := new(record.Release{Name: "v1"}).WithVariants([]record.Release{{Variant: "gpu=a100", ManifestDigest: digests[0]}, {Variant: "gpu=h100", ManifestDigest: digests[1]}})
	for heldCount := range len(digests) + 1 {
		origin := Node{Source: &NodeStatus{Report: Report{HeldDigests: digests[:heldCount]}}, local: &ChannelReport{}}
		origin.Source.IsOrigin = true
		origin.describeDownload(&release, true)
		require.Equal(t, heldCount == len(digests), origin.IsHeld, "%d variants", heldCount)
	}
}
