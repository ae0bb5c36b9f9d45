package operator

import (
	"context"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// restoreLostCuts returns the options with which the source yields the manifest that its name has, if they are needed and can be found.
// Servers await the very manifest of an active or staged release, and a name from before version 4 has no fingerprint to compare instead.
func (p *publisher) restoreLostCuts(ctx context.Context, listing *chunking.Listing, options chunking.CutOptions, base *chunking.Base) chunking.CutOptions {
	binding, _ := p.start.Names.FindBinding(p.operator.channel, p.request.Name)
	isMatch, maxPieceSize := binding.HasDigest, binding.PieceSize
	channel := p.operator.readChannel(p.start)
	recent := findRecent(channel.Channel, p.request.Name)
	for _, target := range []*record.Release{channel.Staged, channel.Active} {
		if isNamed(target, p.request.Name) {
			recent = target
		}
	}
	if recent != nil && (recent.Fingerprint == 0 || channel.isTargetName(p.request.Name)) {
		isMatch, maxPieceSize = func(digest manifest.Digest) bool { return digest == recent.ManifestDigest }, recent.PieceSize
	} else if recent != nil || binding.PieceSize == 0 || binding.HasFingerprint() {
		return options
	}
	for digest, held := range p.inventory.Manifests {
		if held != nil && isMatch(digest) {
			return chunking.CutOptions{History: []*manifest.Manifest{held}}
		}
	}
	p.operator.progress.printLinef("The origin lacks the manifest of release %s; reading the source once for each likely piece size.", p.request.Name)
	search := chunking.CutOptions{PieceSize: p.request.PieceSize, History: options.History}
	if found := listing.ReconstructManifest(ctx, search, base, maxPieceSize, isMatch); found != nil {
		return chunking.CutOptions{History: []*manifest.Manifest{found}}
	}
	return options
}
