package agent

import (
	"slices"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
	"rackswarm/internal/service/replica"
)

// plan is what one record asks of one server. It is immutable once the reconciler has published it.
type plan struct {
	state    record.State // zero until the node has a record
	channels []channelPlan
	replicas *replica.Plan
}

// channelPlan is the part of a plan for one subscribed channel.
type channelPlan struct {
	name string
	// target is the release that the record selects for this server, or nil.
	target *record.Release
	// releases are the releases of the record, in download order.
	releases []*record.Release
	// activation is the last activation when the plan was made.
	activation activation.Status
}

// newChannelPlan orders the uploads last, and the oldest of them first, so that an interrupted upload delays no earlier release.
func newChannelPlan(name string, channel record.Channel, self topology.Member, status activation.Status) channelPlan {
	channel = channel.ResolveRehash(self)
	result := channelPlan{name: name, target: channel.SelectReleaseAfter(self, status.Position, status.LinkedDigest), activation: status}
	for _, release := range append([]*record.Release{result.target}, channel.ListReleases()...) {
		if release != nil && !slices.Contains(result.releases, release) {
			result.releases = append(result.releases, release)
		}
	}
	return result
}

// describeNeeds returns the replicas and the retention that the channel needs.
func (c *channelPlan) describeNeeds() replica.Channel {
	status := c.activation
	runningIDs := []manifest.Digest{status.LinkedDigest, status.ReleaseID, status.LastGoodDigest, status.BackupDigest}
	needs := replica.Channel{
		Name: c.name, Releases: c.releases, IsSequential: true, RetainedIDs: status.RetainedDigests,
		RunningIDs: slices.DeleteFunc(runningIDs, func(id manifest.Digest) bool { return id == manifest.Digest{} }),
	}
	if c.target != nil && status.IsPending(c.target) {
		needs.Pending = c.target
	}
	return needs
}

// replicaStatus is what a switcher needs of a replica.
type replicaStatus struct {
	release *storage.Release // nil until the release is open
}

func (s replicaStatus) isSealed() bool { return s.release != nil && s.release.IsSealed() }

// isDownloadStalled reports whether the replica with id lacks pieces, and receives none.
func (p *plan) isDownloadStalled(id manifest.Digest) bool {
	status := p.replicas.GetStatus(id)
	return status.IsStalled() && status.GetProgress().DurableBytes < status.Release.SizeBytes
}

func (p *plan) getStatus(id manifest.Digest) replicaStatus {
	if pieces, isOpen := p.replicas.GetStatus(id).Pieces.(*treePieces); isOpen {
		return replicaStatus{release: pieces.Release}
	}
	return replicaStatus{}
}
