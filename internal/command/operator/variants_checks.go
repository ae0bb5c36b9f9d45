package operator

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// checkServerLabels refuses variants of which a reachable server selects none, which is usually a typing error.
func (p *publisher) checkServerLabels(ctx context.Context) error {
	snapshot, err := p.getSnapshot()
	if err != nil {
		p.operator.progress.warnf("the labels of the servers are not checked: %v", err)
		return nil
	}
	snapshot = replaceStaleSnapshot(ctx, snapshot, func(snapshot *fleetstatus.Snapshot) bool {
		description, isAnyReachable := describeUnmatchedServers(snapshot, p.operator.channel, p.listVariantNames())
		return description == "" || isAnyReachable
	}, p.operator.trackers.GetSufficientSnapshot)
	switch description, isAnyReachable := describeUnmatchedServers(snapshot, p.operator.channel, p.listVariantNames()); {
	case isAnyReachable && !p.request.AllowsUnmatched && !p.operator.readChannel(p.start).isTargetName(p.request.Name):
		return fmt.Errorf("%s. Correct --variant or the labels, cordon those servers, or leave them on their releases with --allow-unmatched", description)
	case description != "":
		p.operator.progress.warnf("%s", description)
	}
	return nil
}

// warnOfUnmatchedServers names the servers that cannot follow a command which selects release.
func (o *Operator) warnOfUnmatchedServers(ctx context.Context, release *record.Release) {
	if !release.HasVariants() {
		return
	}
	snapshot, err := o.fetchOptionalSnapshot(ctx)
	if err != nil {
		return // status names them too.
	}
	if description, _ := describeUnmatchedServers(snapshot, o.channel, release.ListVariantNames()); description != "" {
		o.progress.warnf("%s", description)
	}
}

// describeUnmatchedServers returns "" if every uncordoned server of channel selects one of variantNames.
func describeUnmatchedServers(snapshot *fleetstatus.Snapshot, channel string, variantNames []string) (description string, isAnyReachable bool) {
	var names []string
	for _, server := range snapshot.ListServers(channel) {
		if _, err := record.SelectVariant(variantNames, server.Labels); err != nil && !snapshot.State.IsCordoned(server.Name) {
			if names, isAnyReachable = append(names, server.Name), isAnyReachable || server.IsReachable; description == "" {
				description = fmt.Sprintf("on %s, %v", server.Name, err)
			}
		}
	}
	if len(names) == 0 {
		return "", false
	}
	return fleetstatus.EscapeText(fmt.Sprintf("no variant is selected by %s: %s", fleetstatus.JoinNames(names, statusNameCount), description)), isAnyReachable
}

// listNeededContents is Snapshot.ListNeededContents, for a command that selects release.
func (o *Operator) listNeededContents(ctx context.Context, release *record.Release) []*record.Release {
	if release.HasVariants() {
		isConclusive := func(snapshot *fleetstatus.Snapshot) bool {
			return hearsEverySelectedVariant(snapshot, o.channel, release)
		}
		if snapshot := o.fetchCurrentSnapshot(ctx, isConclusive); snapshot != nil {
			return snapshot.ListNeededContents(o.channel, release)
		}
	}
	return record.ListContents(release)
}

// hearsEverySelectedVariant reports whether each variant of release that a server of channel selects has such a server that is reachable.
func hearsEverySelectedVariant(snapshot *fleetstatus.Snapshot, channel string, release *record.Release) bool {
	servers := snapshot.ListServers(channel)
	return !slices.ContainsFunc(record.ListContents(release), func(content *record.Release) bool {
		selectors := slices.DeleteFunc(slices.Clone(servers), func(server *fleetstatus.NodeStatus) bool { return !server.NeedsContent(content) })
		return len(selectors) > 0 && !slices.ContainsFunc(selectors, func(server *fleetstatus.NodeStatus) bool { return server.IsReachable })
	})
}

// checkVariantName is channelEdit.checkName for one variant. The commit checks a name that is no longer recent.
func (p *publisher) checkVariantName() error {
	channel := p.operator.readChannel(p.parent.start)
	known := findRecent(channel.Channel, p.request.Name)
	if known == nil {
		return nil
	}
	var contents []record.Release
	for _, content := range record.ListContents(known) {
		if content.Variant == p.variantName {
			content = &p.release
		}
		contents = append(contents, *content)
	}
	return channel.checkName(known.WithVariants(contents), p.request.IsStaged)
}

func (p *publisher) getBaseManifest() *manifest.Manifest {
	return p.inventory.Manifests[p.baseRelease.ManifestDigest]
}

// selectDeletedPaths returns the PublishRequest.DeletedPaths that concern p. The last variant also takes those that no base has, and so refuses them.
func (p *publisher) selectDeletedPaths() []string {
	earlier := p.listEarlierVariants()
	isLast := p.parent == nil || len(earlier) == len(p.parent.variants)-1
	return slices.DeleteFunc(slices.Clone(p.request.DeletedPaths), func(deletedPath string) bool {
		isDeleted := func(entryPath string) bool { return strings.HasPrefix(entryPath+"/", path.Clean(deletedPath)+"/") }
		hasPath := func(variant *publisher) bool {
			base := variant.getBaseManifest()
			return slices.ContainsFunc(base.EmptyDirectories, isDeleted) || slices.ContainsFunc(base.Files, func(file manifest.File) bool { return isDeleted(file.Path) })
		}
		return (!isLast || slices.ContainsFunc(earlier, hasPath)) && !hasPath(p)
	})
}
