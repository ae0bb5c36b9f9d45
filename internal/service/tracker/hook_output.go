package tracker

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

// filterHookOutput adds the output of failed hooks to the reasons if isOperator is set.
// Otherwise it removes all output, since a hook can print secrets.
func filterHookOutput(snapshot *trackerpb.Snapshot, isOperator bool) {
	needsChange := func(channel *trackerpb.ChannelDetails) bool {
		return channel.GetOperatorReason() != "" || !isOperator && channel.GetHookOutput() != ""
	}
	for _, status := range snapshot.GetNodes() {
		if !slices.ContainsFunc(status.GetDetails().GetChannels(), needsChange) {
			continue
		}
		status.Details = proto.CloneOf(status.GetDetails()) // The tracker's own copy is immutable.
		for _, channel := range status.GetDetails().GetChannels() {
			if isOperator {
				channel.Reason = cmp.Or(channel.GetOperatorReason(), channel.GetReason())
			} else {
				channel.HookOutput = ""
			}
			channel.OperatorReason = ""
		}
	}
}
