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
	return &recordpb.Position{Generation: position.Generation, Epoch: position.Epoch, Sequence: position.Sequence, Nonce: position.Nonce}
}

// DecodePosition is the inverse of EncodePosition. It maps nil to the zero Position.
func DecodePosition(message *recordpb.Position) Position {
	return Position{Generation: message.GetGeneration(), Epoch: message.GetEpoch(), Sequence: message.GetSequence(), Nonce: message.GetNonce()}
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

func encodeDelta(delta Delta) *recordpb.Delta {
	if delta == (Delta{}) {
		return nil
	}
	return &recordpb.Delta{BaseDigest: delta.BaseDigest[:], MapDigest: delta.MapDigest[:], MapSize: delta.MapSize}
}

func decodeDelta(message *recordpb.Delta) (Delta, error) {
	if message == nil {
		return Delta{}, nil
	}
	baseDigest, mapDigest := message.GetBaseDigest(), message.GetMapDigest()
	if len(baseDigest) != len(manifest.Digest{}) || len(mapDigest) != len(manifest.Digest{}) {
		return Delta{}, fmt.Errorf("delta has digests of %d and %d bytes, expected %d", len(baseDigest), len(mapDigest), len(manifest.Digest{}))
	}
	return Delta{BaseDigest: manifest.Digest(baseDigest), MapDigest: manifest.Digest(mapDigest), MapSize: message.GetMapSize()}, nil
}

func encodeState(state State, signerCertificate []byte) *recordpb.State {
	message := &recordpb.State{
		FleetId:                   state.FleetID,
		Position:                  EncodePosition(state.Position),
		Action:                    string(state.Action),
		ActionChannel:             state.ActionChannel,
		Operator:                  state.Operator,
		CreatedAtUnixMilliseconds: state.CreatedAt.UnixMilli(),
		Names:                     state.Names,
		Limits: &recordpb.Limits{
			IsPaused:                 state.Limits.IsPaused,
			RackIngressBitsPerSecond: state.Limits.RackIngressBitsPerSecond,
			RackEgressBitsPerSecond:  state.Limits.RackEgressBitsPerSecond,
			SiteLinkBitsPerSecond:    state.Limits.SiteLinkBitsPerSecond,
		},
		Trackers:          &recordpb.TrackerGroup{Id: state.Trackers.ID, Addresses: state.Trackers.Addresses},
		RevocationList:    state.RevocationList,
		SignerCertificate: signerCertificate,
	}
	if state.ParentDigest != (Digest{}) {
		message.ParentDigest = state.ParentDigest[:]
	}
	for _, name := range state.ListChannelNames() {
		message.Channels = append(message.Channels, encodeChannel(name, state.Channels[name]))
	}
	return message
}

func encodeChannel(name string, channel Channel) *recordpb.Channel {
	message := &recordpb.Channel{
		Name:                name,
		Active:              EncodeRelease(channel.Active),
		Staged:              EncodeRelease(channel.Staged),
		Uploading:           EncodeRelease(channel.Uploading),
		MinReservation:      EncodePosition(channel.MinReservation),
		HaltClearedPosition: EncodePosition(channel.HaltClearedPosition),
	}
	for _, canary := range channel.Canaries {
		message.Canaries = append(message.Canaries,
			&recordpb.Selector{Site: canary.Site, Rack: canary.Rack, Server: canary.Server, Percent: int32(canary.Percent)})
	}
	for _, release := range channel.Recent {
		message.Recent = append(message.Recent, EncodeRelease(&release))
	}
	if reservation := channel.Reservation; reservation != nil {
		message.Reservation = &recordpb.Reservation{ReleaseName: reservation.ReleaseName, Position: EncodePosition(reservation.Position)}
	}
	return message
}

// upgradeVersion1 moves the releases of a version 1 payload into the default channel.
func upgradeVersion1(message *recordpb.State) {
	message.ActionChannel = DefaultChannel
	message.Channels = []*recordpb.Channel{{
		Name: DefaultChannel, Active: message.GetActive(), Staged: message.GetStaged(), Canaries: message.GetCanaries(),
		Uploading: message.GetUploading(), Recent: message.GetRecent(),
	}}
}

func decodeState(message *recordpb.State) (State, error) {
	limits := message.GetLimits()
	state := State{
		FleetID:       message.GetFleetId(),
		Position:      DecodePosition(message.GetPosition()),
		Action:        Action(message.GetAction()),
		ActionChannel: message.GetActionChannel(),
		Operator:      message.GetOperator(),
		CreatedAt:     time.UnixMilli(message.GetCreatedAtUnixMilliseconds()).UTC(),
		Channels:      map[string]Channel{},
		Names:         message.GetNames(),
		Limits: Limits{
			IsPaused:                 limits.GetIsPaused(),
			RackIngressBitsPerSecond: limits.GetRackIngressBitsPerSecond(),
			RackEgressBitsPerSecond:  limits.GetRackEgressBitsPerSecond(),
			SiteLinkBitsPerSecond:    limits.GetSiteLinkBitsPerSecond(),
		},
		Trackers:       TrackerGroup{ID: message.GetTrackers().GetId(), Addresses: message.GetTrackers().GetAddresses()},
		RevocationList: message.GetRevocationList(),
	}
	parentDigest := message.GetParentDigest()
	if len(parentDigest) != 0 && len(parentDigest) != len(Digest{}) {
		return State{}, fmt.Errorf("parent digest has %d bytes, expected %d", len(parentDigest), len(Digest{}))
	}
	copy(state.ParentDigest[:], parentDigest)
	for _, encoded := range message.GetChannels() {
		if _, isRepeated := state.Channels[encoded.GetName()]; isRepeated {
			return State{}, fmt.Errorf("channel %q occurs twice", encoded.GetName())
		}
		channel, err := decodeChannel(encoded)
		if err != nil {
			return State{}, err
		}
		state.Channels[encoded.GetName()] = channel
	}
	return state, nil
}

func decodeChannel(message *recordpb.Channel) (Channel, error) {
	var problems []error
	decodeRelease := func(encoded *recordpb.Release) *Release {
		release, err := DecodeRelease(encoded)
		problems = append(problems, err)
		return release
	}
	channel := Channel{
		Active:              decodeRelease(message.GetActive()),
		Staged:              decodeRelease(message.GetStaged()),
		Uploading:           decodeRelease(message.GetUploading()),
		MinReservation:      DecodePosition(message.GetMinReservation()),
		HaltClearedPosition: DecodePosition(message.GetHaltClearedPosition()),
	}
	for _, canary := range message.GetCanaries() {
		channel.Canaries = append(channel.Canaries,
			Selector{Site: canary.GetSite(), Rack: canary.GetRack(), Server: canary.GetServer(), Percent: int(canary.GetPercent())})
	}
	for _, encoded := range message.GetRecent() {
		if release := decodeRelease(encoded); release != nil {
			channel.Recent = append(channel.Recent, *release)
		}
	}
	if reservation := message.GetReservation(); reservation != nil {
		channel.Reservation = &Reservation{ReleaseName: reservation.GetReleaseName(), Position: DecodePosition(reservation.GetPosition())}
	}
	return channel, errors.Join(problems...)
}
