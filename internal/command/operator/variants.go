package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// A release with variants has one reservation, one listing and one commit. In between, a publisher
// for each variant runs in turn, and sees the record and the fleet as the servers of that variant do.

// hasVariants follows findInputs.
func (p *publisher) hasVariants() bool {
	return len(p.request.VariantDirectories) > 0 || p.baseRelease.HasVariants()
}

// listParts returns the publishers that each upload one manifest.
func (p *publisher) listParts() []*publisher {
	if len(p.variants) > 0 {
		return p.variants
	}
	return []*publisher{p}
}

func (p *publisher) disconnectParts() {
	for _, part := range append([]*publisher{p}, p.variants...) {
		part.connector.disconnect()
	}
}

// runParts follows findInputs. It prepares the source of each of listParts in turn, and calls run with it.
func (p *publisher) runParts(ctx context.Context, run func(context.Context, *publisher) error) error {
	runPart := func(ctx context.Context, part *publisher) error {
		if err := part.prepareSource(ctx); err != nil {
			return err
		}
		return run(ctx, part)
	}
	if !p.hasVariants() {
		if target := getTarget(p.start.GetChannel(p.operator.channel)); target.HasVariants() {
			p.operator.progress.warnf("release %q has variants and this one has none, so every server gets the same files", target.Name)
		}
		return runPart(ctx, p)
	}
	p.connector.disconnect()
	p.operator.reportListing(p.listing, p.request.Listing)
	if err := p.createVariants(ctx); err != nil {
		return err
	}
	if err := p.checkCommonFiles(ctx); err != nil {
		return err
	}
	for index, variant := range p.variants {
		if index > 0 { // One origin then has the whole release at the commit.
			variant.connector.preferredAddress = p.variants[index-1].connector.address
		}
		p.operator.progress.printLinef("Variant %s (%d of %d):", variant.variantName, index+1, len(p.variants))
		if err := variant.runWorkers(ctx, func(ctx context.Context, _ context.CancelCauseFunc) error { return runPart(ctx, variant) }); err != nil {
			return addVariantName(variant.variantName, err)
		}
	}
	return nil
}

// addVariantName returns err if that is nil or name is empty.
func addVariantName(name string, err error) error {
	if err == nil || name == "" {
		return err
	}
	return fmt.Errorf("variant %s: %w", name, err)
}

// createVariants sets variants, in the order of the record.
func (p *publisher) createVariants(ctx context.Context) (err error) {
	directories := p.request.VariantDirectories
	names := slices.SortedFunc(maps.Keys(directories), record.CompareVariantNames)
	if p.baseRelease.HasVariants() {
		for _, name := range names {
			if p.baseRelease.FindVariant(name) == nil {
				return fmt.Errorf("the base release %q has no variant %s, only %q; publish the whole directory instead", p.request.BaseName, name, p.baseRelease.ListVariantNames())
			}
		}
		names = p.baseRelease.ListVariantNames()
	}
	for _, name := range names {
		variant, labels := p.derivePublisher(), record.GetVariantLabels(name)
		variant.parent, variant.variantName, variant.reservation, variant.latest = p, name, p.reservation, p.latest
		variant.start, variant.baseRelease = p.start.ResolveVariants(labels), p.baseRelease.ResolveVariant(labels)
		variant.getSnapshot = func() (*fleetstatus.Snapshot, error) { return variant.omitOtherServers(p.getSnapshot()) }
		if variant.listing, err = p.listing.SelectVariant(directories[name], slices.Collect(maps.Values(directories))); err != nil {
			return err
		}
		p.variants = append(p.variants, variant)
	}
	if known := findRecent(p.start.GetChannel(p.operator.channel), p.request.Name); known != nil && !slices.Equal(known.ListVariantNames(), names) {
		return newNameConflictError(p.request.Name)
	}
	p.variantsVersionHash = p.hashVariantVersions()
	return p.checkServerLabels(ctx)
}

func (p *publisher) listVariantNames() (names []string) {
	for _, variant := range p.variants {
		names = append(names, variant.variantName)
	}
	return names
}

// omitOtherServers returns snapshot without the servers that do not select the publisher's variant, if it has one.
func (p *publisher) omitOtherServers(snapshot *fleetstatus.Snapshot, err error) (*fleetstatus.Snapshot, error) {
	if err != nil || p.parent == nil {
		return snapshot, err
	}
	names, selected := p.parent.listVariantNames(), snapshot.WithState(snapshot.State)
	selected.Nodes = slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(node fleetstatus.NodeStatus) bool {
		name, _ := record.SelectVariant(names, node.Labels) // empty after an error
		return !node.IsOrigin && name != p.variantName
	})
	return selected, nil
}

// listEarlierVariants returns the publishers that have run before p.
func (p *publisher) listEarlierVariants() []*publisher {
	if p.parent == nil {
		return nil
	}
	return p.parent.variants[:slices.Index(p.parent.variants, p)]
}

// listEarlierManifests returns the manifests of listEarlierVariants.
func (p *publisher) listEarlierManifests() (manifests []*manifest.Manifest) {
	for _, earlier := range p.listEarlierVariants() {
		manifests = append(manifests, earlier.manifest)
	}
	return manifests
}

// describeUpload returns content, which p has described, as a record names it: with its source hashes, and after the earlier variants.
func (p *publisher) describeUpload(ctx context.Context, content record.Release) record.Release {
	if p.parent == nil {
		return p.addSourceHashes(ctx, content)
	}
	var contents []record.Release
	for _, earlier := range p.listEarlierVariants() {
		contents = append(contents, earlier.release)
	}
	whole := content.WithVariants(append(contents, content))
	whole.VersionHash = p.parent.variantsVersionHash
	return whole
}

// confirmVariants returns nil once all variants are durable at the same time. An origin may have restarted, or evicted one for a later one.
func (p *publisher) confirmVariants(ctx context.Context) error {
	return runConfirmationRounds(ctx, func(ctx context.Context) error {
		for index, variant := range p.variants {
			if index > 0 { // An origin that hangs would cost each variant a timeout.
				variant.connector.preferredAddress = p.variants[index-1].connector.address
			}
			if err := variant.confirmCopy(ctx); err != nil {
				return addVariantName(variant.variantName, err)
			}
		}
		return p.checkVariantSources(ctx)
	}, p.finishVariants)
}

// runConfirmationRounds calls restore and then check. It repeats both if check fails without a refusal, as after a restart during restore.
func runConfirmationRounds(ctx context.Context, restore, check func(context.Context) error) error {
	const maxRoundCount = 4
	for roundCount := 1; ; roundCount++ {
		if err := restore(ctx); err != nil {
			return err
		}
		if err := check(ctx); err == nil || isFinalFailure(err) || ctx.Err() != nil || roundCount == maxRoundCount {
			return err
		}
	}
}

// finishVariants fails unless each variant is still durable on its connection.
func (p *publisher) finishVariants(ctx context.Context) error {
	for _, variant := range p.variants {
		if err := variant.connector.client.FinishUpload(ctx); err != nil {
			return addVariantName(variant.variantName, fmt.Errorf("the origin at %s does not hold it beside the other variants: %w", variant.connector.address, err))
		}
	}
	return nil
}

// checkVariantSources returns nil only if the files of all variants, which are hashed, were at the source at one time, when the call began.
func (p *publisher) checkVariantSources(ctx context.Context) error {
	for _, variant := range p.variants {
		if err := variant.transfer.Reader.CheckUnchanged(ctx); err != nil {
			return addVariantName(variant.variantName, err)
		}
	}
	return nil
}

// setDraftDigests returns release, which the publication at position uploads, with the result of selectDraftDigest for each manifest.
func (c *channelEdit) setDraftDigests(position record.Position, release record.Release) record.Release {
	var contents []record.Release
	for _, content := range record.ListContents(&release) {
		if index := slices.IndexFunc(contents, func(other record.Release) bool { return other.ManifestDigest == content.ManifestDigest }); index >= 0 {
			content.DraftDigest = contents[index].DraftDigest
		} else if !content.IsDraft {
			content.DraftDigest = c.selectDraftDigest(position, content)
		}
		contents = append(contents, *content)
	}
	if release.HasVariants() {
		return release.WithVariants(contents)
	}
	return release
}

// hasDifferentVariants reports whether two uploads, either of which may lack its last variants, are known to have different files.
func hasDifferentVariants(a, b *record.Release) bool {
	first, second := record.ListContents(a), record.ListContents(b)
	for index := range min(len(first), len(second)) {
		if _, isDifferent := compareFiles(first[index], *second[index]); isDifferent || first[index].Variant != second[index].Variant {
			return true
		}
	}
	return false
}
