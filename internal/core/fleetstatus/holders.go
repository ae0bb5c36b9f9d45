package fleetstatus

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// This file defines the holder of a release: a node that has verified its bytes, will keep them,
// and will serve them to its channel. A node omits from Report.HeldDigests what it will not keep.

// ServesChannel reports whether the node opens and serves the releases that channel names.
func (n *NodeStatus) ServesChannel(channel string) bool {
	return !n.IsDuplicate && (n.IsOrigin || n.IsSubscribed(channel))
}

// HasConfirmedRecord reports whether the node has reported since the watch began, and had applied the record at position.
func (n *NodeStatus) HasConfirmedRecord(position record.Position) bool {
	return n.IsConfirmed && n.IsReachable && (n.Report.IsReady || !n.IsOrigin) && n.Report.RecordPosition.Compare(position) >= 0
}

// ListChannelHolders returns the nodes that serve channel, are not absent, and have the release
// with digest by their last report. They may be rereading it. An origin must be ready.
func (s *Snapshot) ListChannelHolders(channel string, digest manifest.Digest) []*NodeStatus {
	return slices.DeleteFunc(listPointers(s.Nodes), func(node *NodeStatus) bool {
		return s.IsAbsent(node) || node.IsOrigin && !node.Report.IsReady || !node.IsHolder(channel, digest)
	})
}

// IsHolder is the condition of ListChannelHolders, for a node that may be absent.
func (n *NodeStatus) IsHolder(channel string, digest manifest.Digest) bool {
	return n.ServesChannel(channel) && (n.Report.HoldsRelease(digest) || slices.Contains(n.Report.HeldDigests, digest))
}

// IsDownloading reports whether the last report of the node has an incomplete copy of the release with digest in channel.
func (n *NodeStatus) IsDownloading(channel string, digest manifest.Digest) bool {
	local := cmp.Or(n.Report.FindChannel(channel), &ChannelReport{}).FindRelease(digest)
	return local != nil && (local.State == StateDownloading || local.State == StateVerifying)
}
