package record

import (
	"cmp"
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
	// ContinuedPosition is the Position from which a recovery has moved the release, or at which
	// a merged history had it, or zero. Its failed activations still count.
	ContinuedPosition Position
	// IsRollback is set if the record at Position is a rollback.
	IsRollback bool
	// IsOnlyStaged is set in Channel.Recent if this commit staged the release, and no command activated it.
	IsOnlyStaged bool
	// IsStagedAgain is set if Name had been committed before the command that staged the release.
	IsStagedAgain bool
	// IsDraft is set if ManifestDigest and ManifestSize name a draft, which only Publication.Upload may do.
	IsDraft bool
	// DraftDigest is that of the draft under which a committed release's content was
	// announced, or zero if there was none.
	DraftDigest manifest.Digest
	// SelectedPosition is that of the first record of the last command that selected the release.
	// Before it switches, a server rereads the pieces that it last verified before it
	// stored that record, unless SkipsRehash is set. Before version 3 it is zero, and Position applies.
	SelectedPosition Position
	SkipsRehash      bool
	// Fingerprint is a hash of the files that does not depend on their cuts, or zero if it is unknown.
	Fingerprint          uint64
	FingerprintAlgorithm manifest.FingerprintAlgorithm
	// VersionHash and SampleHash compare uploads whose Fingerprint is unknown. An equal VersionHash implies equal files,
	// and a different SampleHash different ones. Each is zero if it is unknown, and in a committed release.
	VersionHash, SampleHash uint64
	// IsSearched is set if the files have passed the search for the fleet's keys that version 4 introduced.
	IsSearched bool
	// Source is the directory or the URL from which the whole release was read, or empty.
	Source string
	Delta  Delta
	// Variants is zero if every server gets the same files. Variant names the one to which the release is resolved, or is empty.
	Variants Variants
	Variant  string
}

// GetID returns the digest of the first document that a record named for the content: its draft, or else
// its manifest. It names the release's directory and swarm content, and the commit does not change it.
func (r *Release) GetID() manifest.Digest { return cmp.Or(r.DraftDigest, r.ManifestDigest) }

// EncodeRelease converts release, which may be nil, for use in a protobuf message.
func EncodeRelease(release *Release) *recordpb.Release {
	if release == nil {
		return nil
	}
	message := &recordpb.Release{
		Name:                 release.Name,
		ManifestDigest:       release.ManifestDigest[:],
		ManifestSize:         release.ManifestSize,
		SizeBytes:            release.SizeBytes,
		PieceSize:            int32(release.PieceSize),
		Position:             EncodePosition(release.Position),
		ContinuedPosition:    EncodePosition(release.ContinuedPosition),
		IsRollback:           release.IsRollback,
		IsOnlyStaged:         release.IsOnlyStaged,
		IsStagedAgain:        release.IsStagedAgain,
		IsSearched:           release.IsSearched,
		IsDraft:              release.IsDraft,
		SelectedPosition:     EncodePosition(release.SelectedPosition),
		SkipsRehash:          release.SkipsRehash,
		Fingerprint:          release.Fingerprint,
		FingerprintAlgorithm: uint32(release.FingerprintAlgorithm),
		VersionHash:          release.VersionHash,
		SampleHash:           release.SampleHash,
		Source:               release.Source,
		Delta:                encodeDelta(release.Delta),
		Variants:             encodeVariants(release.Variants),
		Variant:              release.Variant,
	}
	if release.DraftDigest != (manifest.Digest{}) {
		message.DraftDigest = release.DraftDigest[:]
	}
	return message
}

// DecodeRelease is the inverse of EncodeRelease.
func DecodeRelease(message *recordpb.Release) (*Release, error) {
	if message == nil {
		return nil, nil
	}
	release, err := decodeReleaseFields(message)
	if err != nil {
		return nil, err
	}
	return decodeVariants(release, message)
}

// decodeReleaseFields omits the variants.
func decodeReleaseFields(message *recordpb.Release) (*Release, error) {
	manifestDigest, manifestErr := decodeOptionalDigest("manifest", message.GetManifestDigest())
	draftDigest, draftErr := decodeOptionalDigest("draft", message.GetDraftDigest())
	delta, deltaErr := decodeDelta(message.GetDelta())
	algorithm := manifest.FingerprintAlgorithm(message.GetFingerprintAlgorithm())
	if err := cmp.Or(manifestErr, draftErr, deltaErr, algorithm.Validate()); err != nil {
		return nil, fmt.Errorf("release %q: %w", message.GetName(), err)
	}
	return &Release{
		Name:                 message.GetName(),
		ManifestDigest:       manifestDigest,
		ManifestSize:         message.GetManifestSize(),
		SizeBytes:            message.GetSizeBytes(),
		PieceSize:            int(message.GetPieceSize()),
		Position:             DecodePosition(message.GetPosition()),
		ContinuedPosition:    DecodePosition(message.GetContinuedPosition()),
		IsRollback:           message.GetIsRollback(),
		IsOnlyStaged:         message.GetIsOnlyStaged(),
		IsStagedAgain:        message.GetIsStagedAgain(),
		IsSearched:           message.GetIsSearched(),
		IsDraft:              message.GetIsDraft(),
		DraftDigest:          draftDigest,
		SelectedPosition:     DecodePosition(message.GetSelectedPosition()),
		SkipsRehash:          message.GetSkipsRehash(),
		Fingerprint:          message.GetFingerprint(),
		FingerprintAlgorithm: algorithm,
		VersionHash:          message.GetVersionHash(),
		SampleHash:           message.GetSampleHash(),
		Source:               message.GetSource(),
		Delta:                delta,
	}, nil
}

// decodeOptionalDigest returns the zero digest if encoded is empty.
func decodeOptionalDigest(field string, encoded []byte) (digest manifest.Digest, err error) {
	if len(encoded) != 0 && len(encoded) != len(digest) {
		return digest, fmt.Errorf("%s digest of %d bytes, expected %d", field, len(encoded), len(digest))
	}
	copy(digest[:], encoded)
	return digest, nil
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
	case r.SelectedPosition.Compare(recordPosition) > 0:
		return fmt.Errorf("release %q was selected at position %s, above its record's position %s", r.Name, r.SelectedPosition, recordPosition)
	case r.Position.Compare(recordPosition) > 0:
		// Otherwise a stolen key could activate a release that no later one can follow.
		return fmt.Errorf("release %q has position %s, above its record's position %s", r.Name, r.Position, recordPosition)
	default:
		return cmp.Or(ValidateReleaseName(r.Name), ValidateSource(r.Source), r.validateVariants(recordPosition))
	}
}

// ValidateSource returns an error unless source can be a Release.Source.
func ValidateSource(source string) error { return validateText("source", source) }
