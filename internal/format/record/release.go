package record

import (
	"fmt"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record/recordpb"
)

// Release names the content of a manifest.
type Release struct {
	Name           string
	ManifestDigest manifest.Digest
	ManifestSize   int64
	SizeBytes      int64
	PieceSize      int
	// Position is that of the record that committed the release; a rollback
	// assigns a new one. A server switches only to a release whose Position is
	// above that of its last activation.
	Position Position
	// IsRollback is set if the record at Position is a rollback.
	IsRollback bool
	// IsDraft is set if ManifestDigest and ManifestSize name a draft, which only Channel.Uploading may do.
	IsDraft bool
	Delta   Delta
}

// EncodeRelease converts release, which may be nil, for use in a protobuf message.
func EncodeRelease(release *Release) *recordpb.Release {
	if release == nil {
		return nil
	}
	return &recordpb.Release{
		Name:           release.Name,
		ManifestDigest: release.ManifestDigest[:],
		ManifestSize:   release.ManifestSize,
		SizeBytes:      release.SizeBytes,
		PieceSize:      int32(release.PieceSize),
		Position:       EncodePosition(release.Position),
		IsRollback:     release.IsRollback,
		IsDraft:        release.IsDraft,
		Delta:          encodeDelta(release.Delta),
	}
}

// DecodeRelease is the inverse of EncodeRelease.
func DecodeRelease(message *recordpb.Release) (*Release, error) {
	if message == nil {
		return nil, nil
	}
	digest := message.GetManifestDigest()
	if len(digest) != len(manifest.Digest{}) {
		return nil, fmt.Errorf("release %q has a manifest digest of %d bytes, expected %d", message.GetName(), len(digest), len(manifest.Digest{}))
	}
	delta, err := decodeDelta(message.GetDelta())
	if err != nil {
		return nil, fmt.Errorf("release %q: %w", message.GetName(), err)
	}
	return &Release{
		Name:           message.GetName(),
		ManifestDigest: manifest.Digest(digest),
		ManifestSize:   message.GetManifestSize(),
		SizeBytes:      message.GetSizeBytes(),
		PieceSize:      int(message.GetPieceSize()),
		Position:       DecodePosition(message.GetPosition()),
		IsRollback:     message.GetIsRollback(),
		IsDraft:        message.GetIsDraft(),
		Delta:          delta,
	}, nil
}

// validate accepts a nil release.
func (r *Release) validate(recordPosition Position) error {
	switch {
	case r == nil:
		return nil
	case r.ManifestSize <= 0 || r.ManifestSize > manifest.MaxEncodedSize:
		return fmt.Errorf("release %q has a manifest of %d bytes, expected 1 to %d", r.Name, r.ManifestSize, manifest.MaxEncodedSize)
	case r.SizeBytes < 0 || r.PieceSize < 0 || r.PieceSize > manifest.MaxPieceSize:
		return fmt.Errorf("release %q has invalid size %d or piece size %d", r.Name, r.SizeBytes, r.PieceSize)
	case r.Delta != Delta{} && (r.Delta.MapSize <= 0 || r.Delta.MapSize > MaxDeltaMapSize):
		return fmt.Errorf("release %q has a delta map of %d bytes, expected 1 to %d", r.Name, r.Delta.MapSize, MaxDeltaMapSize)
	case r.Position.Compare(recordPosition) > 0:
		// Otherwise a stolen key could activate a release that no later one can follow.
		return fmt.Errorf("release %q has position %s, above its record's position %s", r.Name, r.Position, recordPosition)
	default:
		return ValidateReleaseName(r.Name)
	}
}
