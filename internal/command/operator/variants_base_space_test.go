package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestReplacedPieceThatFreesNoBlockCountsForVariants(t *testing.T) {
	t.Parallel()
	const pieceSize, pieceCount = 2000, 100
	base, next := &manifest.Manifest{}, &manifest.Manifest{}
	for index := range byte(pieceCount) { // next replaces every second piece.
		base.Pieces = append(base.Pieces, newOnePieceManifest(index, pieceSize).Pieces...)
		next.Pieces = append(next.Pieces, newOnePieceManifest(index+index%2*pieceCount, pieceSize).Pieces...)
	}
	p := &publisher{}
	p.variants = []*publisher{{parent: p, baseRelease: &record.Release{ManifestDigest: base.ComputeDigest()}}}
	p.spaceCheck.manifests = []*manifest.Manifest{next}
	require.EqualValues(t, pieceSize*pieceCount*3/2, p.measurePeakVariantBytes([]*manifest.Manifest{base}, nil))
}

func TestWhollyReplacedBaseOfAnEarlierVariantNeedsNoSpace(t *testing.T) {
	t.Parallel()
	bases, p := []*manifest.Manifest{newOnePieceManifest(1, 100), newOnePieceManifest(2, 1)}, &publisher{}
	for _, base := range bases {
		p.variants = append(p.variants, &publisher{parent: p, baseRelease: &record.Release{ManifestDigest: base.ComputeDigest()}})
	}
	p.spaceCheck.manifests = []*manifest.Manifest{newOnePieceManifest(3, 100), newOnePieceManifest(4, 100)}
	const expectedBytes = 201 // Each upload needs two large pieces, and the second base.
	peakBytes := p.measurePeakVariantBytes(bases, nil)
	require.GreaterOrEqual(t, peakBytes, int64(expectedBytes))
	knownissue.ExpectFailure(t, "the space check counts the base of an earlier variant that keeps none of its pieces", peakBytes > expectedBytes)
}
