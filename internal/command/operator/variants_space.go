package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// An origin plans the upload of each variant alone. So that none evicts for a release that cannot
// fit, the command passes on PublishRequest.AllowsEviction only to an origin with room for all of them.

// variantSpaceCheck belongs to a publisher with variants.
type variantSpaceCheck struct {
	mutex sync.Mutex
	// manifests has that of each variant, or is nil until an origin has less space than the listed files and the base.
	manifests []*manifest.Manifest
	// consentedAddresses are those of the origins that may evict. Any other is checked again for each upload, since it may have gained space.
	consentedAddresses []string
}

// findOriginForVariants returns the address of the first origin that has room for all variants after evictions,
// or "" if there is none or no choice. The first variant alone could fit on an origin that refuses a later one.
func (p *publisher) findOriginForVariants(ctx context.Context) (address string) {
	origins := p.connector.listUsableOrigins()
	if !p.request.AllowsEviction || p.reservation == nil || len(origins) < 2 {
		return ""
	}
	for _, origin := range origins {
		objection, err := p.checkVariantSpaceAt(ctx, origin.Address)
		switch {
		case err != nil: // The upload reports the failure of an origin.
		case objection == "":
			return origin.Address
		case p.spaceCheck.manifests == nil: // hashVariants has failed, and would for any other origin.
			return ""
		}
	}
	return ""
}

// checkVariantSpaceAt is checkVariantSpace before the first upload, on a connection of its own.
func (p *publisher) checkVariantSpaceAt(ctx context.Context, address string) (objection string, err error) {
	client, err := p.operator.dialOrigin(ctx, address)
	if err != nil {
		return "", err
	}
	defer client.Close()
	if err := client.AddRecord(ctx, p.latest); err != nil {
		return "", err
	}
	return p.checkVariantSpace(ctx, client, nil)
}

// redirectVariants calls confirmCopy for each variant. It makes that upload those that went elsewhere, as during a restart, to the last
// origin that had room for all, until that one fails. It would otherwise receive them as a committed release, for which it has no consent.
func (p *publisher) redirectVariants(ctx context.Context, confirmCopy func(context.Context, *publisher) error) error {
	targetAddress := ""
	if addresses := p.spaceCheck.consentedAddresses; len(addresses) > 0 {
		targetAddress = addresses[len(addresses)-1]
	}
	preferredAddress := targetAddress
	for _, variant := range p.variants {
		connector := variant.connector
		if targetAddress != "" && connector.address != targetAddress {
			connector.disconnect()
			connector.address = ""
		}
		connector.preferredAddress = preferredAddress
		if err := confirmCopy(ctx, variant); err != nil {
			return addVariantName(variant.variantName, err)
		}
		// The next variant starts at the origin that has just answered, since one that hangs would cost each a timeout.
		if preferredAddress, connector.preferredAddress = connector.address, ""; preferredAddress != targetAddress {
			targetAddress = ""
		}
	}
	return nil
}

// setEvictionConsent precedes each upload to client. It returns the reason why that lacks a consent which the request has, or "".
func (p *publisher) setEvictionConsent(ctx context.Context, client *upload.Client) (objection string, err error) {
	if p.parent == nil || !p.request.AllowsEviction {
		return "", nil
	}
	check := &p.parent.spaceCheck
	check.mutex.Lock()
	defer check.mutex.Unlock()
	if !slices.Contains(check.consentedAddresses, p.connector.address) {
		if objection, err = p.parent.checkVariantSpace(ctx, client, p.listEarlierVariants()); err != nil {
			return "", err
		}
		if objection == "" {
			check.consentedAddresses = append(check.consentedAddresses, p.connector.address)
		}
	}
	p.transfer.AllowsEviction = objection == ""
	return objection, nil
}

// addEvictionObjection adds a result of setEvictionConsent to a refusal by the origin.
func addEvictionObjection(err error, objection string) error {
	if refusal, isRefused := errors.AsType[*upload.RefusedError](err); isRefused && objection != "" {
		return &upload.RefusedError{Message: fmt.Sprintf("--allow-eviction has no effect, since %s: %s", objection, refusal.Message)}
	}
	return err
}

// checkVariantSpace returns the reason why the origin of client must not evict for the variants, or "". err is a failure of that origin.
func (p *publisher) checkVariantSpace(ctx context.Context, client *upload.Client, earlierVariants []*publisher) (objection string, err error) {
	var uploadedDigests []manifest.Digest
	for _, variant := range earlierVariants {
		if variant.manifest != nil {
			uploadedDigests = append(uploadedDigests, variant.manifest.ComputeDigest())
		}
	}
	space, err := client.MeasureSpace(ctx, true, uploadedDigests...)
	if err != nil || p.listing.GetSizeBytes()+sumContentBytes(p.baseRelease) <= space.AvailableBytes {
		return "", err
	}
	if p.spaceCheck.manifests == nil {
		p.operator.progress.printLinef("The variants may not fit on the origin; reading all of them before any eviction.")
		if p.spaceCheck.manifests, err = p.hashVariants(ctx); err != nil {
			return fmt.Sprintf("the size of the variants is unknown (%v)", err), context.Cause(ctx)
		}
		return p.checkVariantSpace(ctx, client, earlierVariants) // space may have changed during hashVariants.
	}
	recorded, err := fetchManifests(ctx, client, listRecordedManifests(p.start, p.baseRelease))
	if err != nil {
		return "", err
	}
	kept := p.omitEvictable(recorded) // space includes the space of the others.
	neededBytes, availableBytes := p.measurePeakVariantBytes(recorded, kept), space.AvailableBytes
	if neededBytes <= availableBytes {
		return "", nil
	}
	return fmt.Sprintf("the variants need %s together, and every permitted eviction would leave only %s available",
		fleetstatus.FormatSize(neededBytes), fleetstatus.FormatSize(availableBytes)), nil
}

// measurePeakVariantBytes returns the most space beside kept that the uploads need, each together with the earlier
// ones and the bases of all variants: an upload pins those of the later ones, and a replaced piece of another may free no block.
// recorded are the manifests that the origin has.
func (p *publisher) measurePeakVariantBytes(recorded, kept []*manifest.Manifest) (peakBytes int64) {
	recordedByDigest := map[manifest.Digest]*manifest.Manifest{}
	for _, release := range recorded {
		recordedByDigest[release.ComputeDigest()] = release
	}
	for index, variant := range p.variants {
		pinned := slices.Clone(p.spaceCheck.manifests[:index+1])
		if variant.baseRelease != nil {
			baseDigests := variant.listLaterBaseDigests()
			for _, uploaded := range p.variants[:index+1] {
				baseDigests = append(baseDigests, uploaded.baseRelease.ManifestDigest)
			}
			for _, digest := range baseDigests {
				if base := recordedByDigest[digest]; base != nil {
					pinned = append(pinned, base)
				}
			}
		}
		peakBytes = max(peakBytes, sumNewPieces(pinned, kept))
	}
	return peakBytes
}

// sumNewPieces is measureNewPieces for several releases, whose shared pieces count once.
func sumNewPieces(releases, held []*manifest.Manifest) (sizeBytes int64) {
	for index, release := range releases {
		sizeBytes += measureNewPieces(release, slices.Concat(held, releases[:index]))
	}
	return sizeBytes
}

// listPinnedReleases returns the releases of channel that an origin does not evict.
func listPinnedReleases(channel record.Channel) []*record.Release {
	releases := channel.ListReleases()
	for index := range channel.EarlierCanaries {
		releases = append(releases, &channel.EarlierCanaries[index].Release)
	}
	if plan := channel.GetPlan(); plan != nil && plan.Fallback != nil {
		releases = append(releases, plan.Fallback)
	}
	return releases
}

// sumContentBytes returns the size of all variants of release, which may be nil.
func sumContentBytes(release *record.Release) (sizeBytes int64) {
	for _, content := range record.ListContents(release) {
		if content != nil {
			sizeBytes += content.SizeBytes
		}
	}
	return sizeBytes
}

// hashVariants returns the manifest of each variant. It uses other publishers, since those of the variants read their sources during the upload.
func (p *publisher) hashVariants(ctx context.Context) (manifests []*manifest.Manifest, _ error) {
	reader := p.derivePublisher()
	reader.reservation, reader.latest, reader.start, reader.baseRelease, reader.listing, reader.getSnapshot = p.reservation, p.latest, p.start, p.baseRelease, p.listing, p.getSnapshot
	if err := reader.createVariants(ctx); err != nil {
		return nil, err
	}
	for _, variant := range reader.variants {
		if err := variant.hashSource(ctx); err != nil {
			return nil, addVariantName(variant.variantName, err)
		}
		manifests = append(manifests, variant.manifest)
	}
	return manifests, nil
}

// hashSource sets manifest, with the cuts of prepareSource.
func (p *publisher) hashSource(ctx context.Context) (err error) {
	defer p.connector.disconnect()
	history := p.listHistory(p.baseRelease)
	if err := p.fetchInventory(ctx, history); err != nil {
		return err
	}
	if err := p.openSource(ctx, p.listing, history, p.baseRelease); err != nil {
		return err
	}
	p.transfer.Reader.DiscardPieces()
	if err := p.transfer.Reader.Run(ctx); err != nil {
		return err
	}
	p.manifest, err = p.transfer.Reader.BuildManifest()
	return err
}

// listRecordedManifests returns the distinct manifest digests of releases, and of the active, staged and recent releases of each channel.
func listRecordedManifests(state record.State, releases ...*record.Release) (digests []manifest.Digest) {
	for _, name := range state.ListChannelNames() {
		channel := state.GetChannel(name)
		releases = append(releases, channel.Active, channel.Staged)
		for index := range channel.Recent {
			releases = append(releases, &channel.Recent[index])
		}
	}
	for _, release := range record.ListContents(releases...) {
		if release != nil && !slices.Contains(digests, release.ManifestDigest) {
			digests = append(digests, release.ManifestDigest)
		}
	}
	return digests
}
