package fleetstatus

import (
	"cmp"
	"slices"
	"strings"

	"rackswarm/internal/format/record"
)

// ResolveVariant returns the content of release, which may be nil, that the node stores. An origin stores every variant, and resolves none.
func (n *NodeStatus) ResolveVariant(release *record.Release) *record.Release {
	if n.IsOrigin {
		return release
	}
	return release.ResolveVariant(n.Labels)
}

// NeedsContent reports whether the node downloads content, which is a result of record.ListContents, if it serves its channel.
func (n *NodeStatus) NeedsContent(content *record.Release) bool {
	if n.IsOrigin || !content.HasVariants() {
		return true
	}
	name, _ := record.SelectVariant(content.ListVariantNames(), n.Labels) // empty after an error
	return name == content.Variant
}

// ListNeededContents returns the variants of release that the present servers of channel select, or else all of its contents.
// A rollback needs a holder of each.
func (s *Snapshot) ListNeededContents(channel string, release *record.Release) []*record.Release {
	contents := record.ListContents(release)
	if len(contents) == 1 {
		return contents
	}
	servers := s.ListServers(channel)
	needed := slices.DeleteFunc(slices.Clone(contents), func(content *record.Release) bool {
		return !slices.ContainsFunc(servers, func(server *NodeStatus) bool { return !s.IsAbsent(server) && server.NeedsContent(content) })
	})
	if len(needed) == 0 {
		return contents
	}
	return needed
}

// countHolders returns the lowest number of ListChannelHolders among ListNeededContents.
func (s *Snapshot) countHolders(channel string, release *record.Release) int {
	var counts []int
	for _, content := range s.ListNeededContents(channel, release) {
		counts = append(counts, len(s.ListChannelHolders(channel, content.ManifestDigest)))
	}
	return slices.Min(counts)
}

// countFullHolders is countHolders without the origins that lack a variant of which another node has reported a copy.
// Such an origin cannot replace that node.
func (s *Snapshot) countFullHolders(channel string, release *record.Release) int {
	contents, nodes := record.ListContents(release), listPointers(s.Nodes)
	if len(contents) == 1 {
		return s.countHolders(channel, release)
	}
	contents = slices.DeleteFunc(contents, func(content *record.Release) bool {
		return !slices.ContainsFunc(nodes, func(node *NodeStatus) bool { return node.IsHolder(channel, content.ManifestDigest) })
	})
	var counts []int
	for _, needed := range s.ListNeededContents(channel, release) {
		counts = append(counts, len(slices.DeleteFunc(s.ListChannelHolders(channel, needed.ManifestDigest), func(node *NodeStatus) bool {
			return node.IsOrigin && slices.ContainsFunc(contents, func(content *record.Release) bool { return !node.IsHolder(channel, content.ManifestDigest) })
		})))
	}
	return slices.Min(counts)
}

// holdsContents is HoldsRelease for a release that may be unresolved, which needs all of its variants.
func (r *Report) holdsContents(release *record.Release) bool {
	if !release.IsUnresolved() {
		return r.HoldsRelease(release.ManifestDigest)
	}
	return !slices.ContainsFunc(record.ListContents(release), func(content *record.Release) bool { return !r.HoldsRelease(content.ManifestDigest) })
}

// sumReplicas is findReplica for a release that may be unresolved. That is staged once all of its variants are.
func (c *ChannelReport) sumReplicas(release *record.Release) ReleaseReport {
	if !release.IsUnresolved() {
		return c.findReplica(release)
	}
	sum := ReleaseReport{State: StateStaged}
	for _, content := range record.ListContents(release) {
		replica := c.findReplica(content)
		if sum.State == StateStaged {
			sum.State, sum.StateSince = replica.State, replica.StateSince
		}
		sum.Reason, sum.VerifiedBytes, sum.BytesPerSecond = cmp.Or(sum.Reason, replica.Reason), sum.VerifiedBytes+replica.VerifiedBytes, sum.BytesPerSecond+replica.BytesPerSecond
	}
	return sum
}

// describeVariant sets Variant, or fails a server whose labels select no variant of release.
func (n *Node) describeVariant(release *record.Release) {
	if n.Variant = release.Variant; release.IsUnresolved() && !n.Source.IsOrigin {
		reason := release.CheckLabels(n.Labels).Error() + "; correct its --label, or cordon it"
		n.State, n.Reason, n.Delay, n.TotalBytes, n.VerifiedBytes, n.IsHeld, n.Phase = StateFailed, reason, reason, 0, 0, false, PhaseDownloading
		n.BytesPerSecond, n.isDeferred = 0, false
	}
}

// cannotDownload reports whether the server selects no variant of release, or its download has failed.
func (n *Node) cannotDownload(release *record.Release) bool {
	content := n.Source.ResolveVariant(release)
	return content.IsUnresolved() || n.local.findReplica(content).State == StateFailed
}

// UnprovenDiskPrefix starts the ChannelReport.Reason of a server that waits because its service may have loaded a later release.
const UnprovenDiskPrefix = "the disk is new or restored"

// addWrongVariantReason keeps other reasons from hiding that of a server whose labels do not select its
// current variant, or whose disk lacks its history. Only such a server reports a release without a position.
func (n *Node) addWrongVariantReason() {
	isUnproven := strings.HasPrefix(n.local.Reason, UnprovenDiskPrefix)
	if (isUnproven || n.ActiveRelease != "" && n.ActivePosition == (record.Position{})) && !strings.Contains(n.Reason, n.local.Reason) {
		n.Reason = joinReasons(n.Reason, n.local.Reason)
	}
}
