package agent

import (
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation"
)

// plan is what one record asks of one node, with the replicas that fulfil it.
// It is immutable once the reconciler has published it.
type plan struct {
	state    record.State // zero until the node has a record
	channels []channelPlan
	// replicas has an entry for every release of channels. Channels share the replica of equal content.
	replicas map[manifest.Digest]*replica
}

// channelPlan is the part of a plan for one subscribed channel.
type channelPlan struct {
	name string
	// target is the release that the record selects for this server, or nil.
	target *record.Release
	// uploading is the provisional release, or nil.
	uploading *record.Release
	// releases are the releases of the record, in download order.
	releases []*record.Release
	// activation is the last activation when the plan was made.
	activation activation.Status
}

// newChannelPlan orders the provisional release last, so that an abandoned upload delays no other release.
func newChannelPlan(name string, channel record.Channel, self topology.Member, status activation.Status) channelPlan {
	result := channelPlan{name: name, target: channel.SelectRelease(self), uploading: channel.Uploading, activation: status}
	for _, release := range []*record.Release{result.target, channel.Active, channel.Staged, channel.Uploading} {
		if release != nil && !slices.Contains(result.releases, release) {
			result.releases = append(result.releases, release)
		}
	}
	return result
}

// listRunningDigests returns the releases that the server's service may be running.
// They stay open, so that they are scrubbed, repaired and ready for a rollback.
func (c *channelPlan) listRunningDigests() []manifest.Digest {
	digests := []manifest.Digest{c.activation.LinkedDigest, c.activation.ManifestDigest, c.activation.LastGoodDigest}
	return slices.DeleteFunc(digests, func(digest manifest.Digest) bool { return digest == manifest.Digest{} })
}

// statusFunc returns the status of the replica with digest; zero if there is none.
type statusFunc func(digest manifest.Digest) replicaStatus

func (p *plan) getStatus(digest manifest.Digest) replicaStatus {
	if local := p.replicas[digest]; local != nil {
		return local.getStatus()
	}
	return replicaStatus{}
}

// listDownloads returns the releases up to the first that has never been sealed.
// The later ones are deferred. Channels do not wait for each other.
func (c *channelPlan) listDownloads(getStatus statusFunc) []*record.Release {
	if index := slices.IndexFunc(c.releases, func(release *record.Release) bool { return !getStatus(release.ManifestDigest).wasSealed }); index >= 0 {
		return c.releases[:index+1]
	}
	return c.releases
}

// selectModes returns the mode of each replica. A replica that several channels share takes the highest.
func (p *plan) selectModes(getStatus statusFunc) map[manifest.Digest]replicaMode {
	modes := map[manifest.Digest]replicaMode{}
	raiseMode := func(release *record.Release, mode, pausedMode replicaMode) {
		if p.state.Limits.IsReleasePaused(release) {
			mode = pausedMode
		}
		modes[release.ManifestDigest] = max(modes[release.ManifestDigest], mode)
	}
	for _, channel := range p.channels {
		for _, release := range channel.releases {
			raiseMode(release, modeDeferred, modeIdle)
		}
		for _, release := range channel.listDownloads(getStatus) {
			raiseMode(release, modeDownload, modePaused)
		}
		for _, digest := range channel.listRunningDigests() {
			modes[digest] = modeDownload // A pause delays no repair.
		}
	}
	return modes
}
