package record

import (
	"errors"
	"fmt"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record/recordpb"
)

// EncodePosition converts position for use in a protobuf message.
func EncodePosition(position Position) *recordpb.Position {
	return &recordpb.Position{Generation: position.Generation, Sequence: position.Sequence, Nonce: position.Nonce}
}

// DecodePosition is the inverse of EncodePosition. It maps nil to the zero Position.
func DecodePosition(message *recordpb.Position) Position {
	return Position{Generation: message.GetGeneration(), Sequence: message.GetSequence(), Nonce: message.GetNonce()}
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
	return &Release{
		Name:           message.GetName(),
		ManifestDigest: manifest.Digest(digest),
		ManifestSize:   message.GetManifestSize(),
		SizeBytes:      message.GetSizeBytes(),
		PieceSize:      int(message.GetPieceSize()),
		Position:       DecodePosition(message.GetPosition()),
	}, nil
}

func encodeState(state State, signerCertificate []byte) *recordpb.State {
	message := &recordpb.State{
		FleetId:                   state.FleetID,
		Position:                  EncodePosition(state.Position),
		Action:                    string(state.Action),
		Operator:                  state.Operator,
		CreatedAtUnixMilliseconds: state.CreatedAt.UnixMilli(),
		Active:                    EncodeRelease(state.Active),
		Staged:                    EncodeRelease(state.Staged),
		Uploading:                 EncodeRelease(state.Uploading),
		Limits: &recordpb.Limits{
			IsPaused:                 state.Limits.IsPaused,
			RackIngressBitsPerSecond: state.Limits.RackIngressBitsPerSecond,
			RackEgressBitsPerSecond:  state.Limits.RackEgressBitsPerSecond,
			SiteLinkBitsPerSecond:    state.Limits.SiteLinkBitsPerSecond,
		},
		RevocationList:    state.RevocationList,
		SignerCertificate: signerCertificate,
	}
	for _, canary := range state.Canaries {
		message.Canaries = append(message.Canaries,
			&recordpb.Selector{Site: canary.Site, Rack: canary.Rack, Server: canary.Server, Percent: int32(canary.Percent)})
	}
	for _, release := range state.Recent {
		message.Recent = append(message.Recent, EncodeRelease(&release))
	}
	return message
}

func decodeState(message *recordpb.State) (State, error) {
	var problems []error
	decodeRelease := func(encoded *recordpb.Release) *Release {
		release, err := DecodeRelease(encoded)
		problems = append(problems, err)
		return release
	}
	limits := message.GetLimits()
	state := State{
		FleetID:   message.GetFleetId(),
		Position:  DecodePosition(message.GetPosition()),
		Action:    Action(message.GetAction()),
		Operator:  message.GetOperator(),
		CreatedAt: time.UnixMilli(message.GetCreatedAtUnixMilliseconds()).UTC(),
		Active:    decodeRelease(message.GetActive()),
		Staged:    decodeRelease(message.GetStaged()),
		Uploading: decodeRelease(message.GetUploading()),
		Limits: Limits{
			IsPaused:                 limits.GetIsPaused(),
			RackIngressBitsPerSecond: limits.GetRackIngressBitsPerSecond(),
			RackEgressBitsPerSecond:  limits.GetRackEgressBitsPerSecond(),
			SiteLinkBitsPerSecond:    limits.GetSiteLinkBitsPerSecond(),
		},
		RevocationList: message.GetRevocationList(),
	}
	for _, canary := range message.GetCanaries() {
		state.Canaries = append(state.Canaries,
			Selector{Site: canary.GetSite(), Rack: canary.GetRack(), Server: canary.GetServer(), Percent: int(canary.GetPercent())})
	}
	for _, encoded := range message.GetRecent() {
		if release := decodeRelease(encoded); release != nil {
			state.Recent = append(state.Recent, *release)
		}
	}
	return state, errors.Join(problems...)
}
