package record

import (
	"fmt"
	"time"

	"rackswarm/internal/format/record/recordpb"
)

// EncodePosition converts position for use in a protobuf message.
func EncodePosition(position Position) *recordpb.Position {
	return &recordpb.Position{Generation: position.Generation, Epoch: position.Epoch, Sequence: position.Sequence, Nonce: position.Nonce}
}

// EncodeOptionalPosition is EncodePosition, but returns nil for the zero Position.
func EncodeOptionalPosition(position Position) *recordpb.Position {
	if position == (Position{}) {
		return nil
	}
	return EncodePosition(position)
}

// DecodePosition is the inverse of EncodePosition. It maps nil to the zero Position.
func DecodePosition(message *recordpb.Position) Position {
	return Position{Generation: message.GetGeneration(), Epoch: message.GetEpoch(), Sequence: message.GetSequence(), Nonce: message.GetNonce()}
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
		Trackers:           &recordpb.TrackerGroup{Id: state.Trackers.ID, Addresses: state.Trackers.Addresses},
		Lineage:            encodeLineage(state.Lineage),
		FleetName:          state.FleetName,
		SelectedHistoryId:  uint32(state.SelectedHistoryID),
		RecoveryApproval:   state.RecoveryApproval,
		IsRecoveryAccepted: state.IsRecoveryAccepted,
		SettingsPosition:   EncodePosition(state.SettingsPosition),
		CordonedNames:      state.CordonedNames,
		WitnessNames:       state.Voters.WitnessNames,
		Voters:             EncodeVoters(Voters{OriginNames: state.Voters.OriginNames, ServerNames: state.Voters.ServerNames}),
		PreviousVoters:     EncodeVoters(state.PreviousVoters),
		VotersPosition:     EncodeOptionalPosition(state.VotersPosition),
		RemovedNames:       state.listRemovedNames(),
		RevocationList:     state.RevocationList,
		SignerCertificate:  signerCertificate,
	}
	if state.ParentDigest != (Digest{}) {
		message.ParentDigest = state.ParentDigest[:]
	}
	for _, name := range state.ListChannelNames() {
		message.Channels = append(message.Channels, encodeChannel(name, state.Channels[name]))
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
		Trackers:           TrackerGroup{ID: message.GetTrackers().GetId(), Addresses: message.GetTrackers().GetAddresses()},
		CordonedNames:      message.GetCordonedNames(),
		Voters:             Voters{OriginNames: message.GetVoters().GetOriginNames(), ServerNames: message.GetVoters().GetServerNames(), WitnessNames: message.GetWitnessNames()},
		PreviousVoters:     DecodeVoters(message.GetPreviousVoters()),
		VotersPosition:     DecodePosition(message.GetVotersPosition()),
		RemovedNames:       message.GetRemovedNames(),
		FleetName:          message.GetFleetName(),
		SelectedHistoryID:  HistoryID(message.GetSelectedHistoryId()),
		RecoveryApproval:   message.GetRecoveryApproval(),
		IsRecoveryAccepted: message.GetIsRecoveryAccepted(),
		SettingsPosition:   DecodePosition(message.GetSettingsPosition()),
		Lineage:            decodeLineage(message.GetLineage()),
		RevocationList:     message.GetRevocationList(),
	}
	if state.Action == ActionDeleteRelease {
		state.RemovedNames, state.DeletedNames = nil, state.RemovedNames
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
