package replica

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

const (
	// maxSearchedServerCount limits the servers that FindRetainedRelease asks, and searchTimeout each request.
	maxSearchedServerCount = 4
	searchTimeout          = 2 * time.Second
)

// FindRetainedRelease returns the release called name from the first origin or server that retains it in channel, or nil.
// A node cannot sign, so its answer counts only if the signed name binding has the release's manifest digest.
func FindRetainedRelease(ctx context.Context, dialer *transport.Dialer, snapshot *fleetstatus.Snapshot, channel, name string) *record.Release {
	binding, isBound := snapshot.State.Names.FindBinding(channel, name)
	if !isBound {
		return nil
	}
	// Reports have the digests of variants, and the binding only their hash.
	holdsContent := func(server *fleetstatus.NodeStatus) bool {
		return slices.ContainsFunc(server.Report.HeldDigests, binding.HasDigest)
	}
	isReported := slices.ContainsFunc(snapshot.ListServers(channel), holdsContent)
	servers := slices.DeleteFunc(snapshot.ListServers(channel), func(server *fleetstatus.NodeStatus) bool {
		return !server.IsReachable || !holdsContent(server) && (isReported || server.Labels == "")
	})
	var origins []*fleetstatus.NodeStatus
	for index := range snapshot.Nodes {
		if node := &snapshot.Nodes[index]; node.IsOrigin && node.IsReachable {
			origins = append(origins, node)
		}
	}
	for _, node := range slices.Concat(origins, servers[:min(len(servers), maxSearchedServerCount)]) {
		callCtx, cancel := context.WithTimeout(ctx, searchTimeout)
		holdings, _ := FetchHoldings(callCtx, dialer, node.Address, channel) // Another node may answer.
		cancel()
		for _, holding := range holdings {
			if holding.Release = *holding.JoinVariants(); !holding.IsDraft && binding.HasDigest(holding.ManifestDigest) {
				holding.Name = name // The node may know the content by another.
				return &holding.Release
			}
		}
	}
	return nil
}
