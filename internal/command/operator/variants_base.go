package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
)

// baseFileIndex has the digest of each file of one variant of the base release, by path.
type baseFileIndex map[string]manifest.Digest

// checkCommonFiles refuses, before any variant is uploaded, a common file that belongs to only some variants of the base release.
func (p *publisher) checkCommonFiles(ctx context.Context) (err error) {
	if !p.baseRelease.HasVariants() {
		return nil
	}
	bases := make([]baseFileIndex, len(p.variants))
	for index, variant := range p.variants {
		if bases[index], err = variant.indexBaseFiles(ctx); err != nil {
			return addVariantName(variant.variantName, err)
		}
	}
	firstIndexByPath := map[string]int{} // of the first variant that gets the common file
	for index, variant := range p.variants {
		for _, filePath := range variant.listing.ListCommonPaths() {
			if firstIndex, isSeen := firstIndexByPath[filePath]; !isSeen {
				firstIndexByPath[filePath], err = index, p.checkOmittedVariant(bases, filePath)
			} else if bases[index][filePath] != bases[firstIndex][filePath] {
				err = addVariantName(variant.variantName, fmt.Errorf(
					"in the base release %q, its %q differs from that of variant %s, so a common file does not replace both; put the file in the directory of a --variant",
					p.request.BaseName, filePath, p.variants[firstIndex].variantName))
			}
			if err != nil {
				return err
			}
		}
	}
	return p.checkStrippedSource(bases)
}

// listLaterBaseDigests returns the manifest digest of the base of each variant that runs after p, which must have a base.
func (p *publisher) listLaterBaseDigests() (digests []manifest.Digest) {
	if p.parent == nil {
		return nil
	}
	for _, later := range p.parent.variants[len(p.listEarlierVariants())+1:] {
		digests = append(digests, later.baseRelease.ManifestDigest)
	}
	return digests
}

// indexBaseFiles returns the files that the base release has for p's variant after --delete.
func (p *publisher) indexBaseFiles(ctx context.Context) (_ baseFileIndex, err error) {
	base, digests := &chunking.Base{DeletedPaths: p.request.DeletedPaths}, baseFileIndex{}
	if base.Manifest, err = p.fetchBaseManifest(ctx); err != nil {
		return nil, err
	}
	for _, file := range base.Manifest.Files {
		if !base.IsDeleted(file.Path) {
			digests[file.Path] = base.Manifest.ComputeFileDigest(file)
		}
	}
	return digests, base.CheckStrippedDirectory(p.listing)
}

// checkStrippedSource refuses a source without --variant that would replace a file of several variants, if it has lost the directories above it. Those may have named one.
func (p *publisher) checkStrippedSource(bases []baseFileIndex) error {
	if len(bases) == 1 || len(p.request.VariantDirectories) > 0 || !p.listing.HasStrippedDirectory() {
		return nil
	}
	for _, filePath := range p.listing.ListCommonPaths() {
		if _, isReplaced := bases[0][filePath]; isReplaced {
			return fmt.Errorf("%q would replace that file in every variant of the base release %q, but may belong to one. "+
				"Publish a local directory that has it at that path for all variants, or in the directory of a --variant", filePath, p.request.BaseName)
		}
	}
	return nil
}

// fetchBaseManifest uses another publisher, since the connection of p would be idle during the uploads of earlier variants.
func (p *publisher) fetchBaseManifest(ctx context.Context) (*manifest.Manifest, error) {
	reader := p.derivePublisher()
	defer reader.connector.disconnect()
	reader.latest, reader.reservation, reader.baseRelease = p.latest, p.reservation, p.baseRelease
	if err := reader.fetchInventory(ctx, []manifest.Digest{p.baseRelease.ManifestDigest}); err != nil {
		return nil, err
	}
	return reader.getBaseManifest(), nil
}

// checkOmittedVariant refuses a new common file at DIR/PATH if a variant in bases has PATH, and one of them
// has no --variant. Even a file that all have may be from their directories, since a manifest does not mark the common ones.
func (p *publisher) checkOmittedVariant(bases []baseFileIndex, filePath string) error {
	isInBase := func(basePath string) bool {
		return slices.ContainsFunc(bases, func(base baseFileIndex) bool { return base[basePath] != manifest.Digest{} })
	}
	if len(p.request.VariantDirectories) == len(bases) || isInBase(filePath) {
		return nil
	}
	for offset, character := range filePath {
		if character != '/' {
			continue
		}
		if directory, suffix := filePath[:offset], filePath[offset+1:]; isInBase(suffix) {
			return fmt.Errorf("%q would be a new file of every variant, and would not replace %q of the base release %q. To replace that, add %s; to add the file, put it in the directory of each --variant",
				filePath, suffix, p.request.BaseName, p.suggestVariantFlags(directory))
		}
	}
	return nil
}

// suggestVariantFlags returns a --variant for directory with each omitted variant, or only with those that have a label value in its path.
func (p *publisher) suggestVariantFlags(directory string) string {
	var flags, matchingFlags []string
	for _, name := range p.listVariantNames() {
		if p.request.VariantDirectories[name] != "" {
			continue
		}
		flag := fmt.Sprintf("--variant %q", name+":"+directory)
		flags = append(flags, flag)
		if slices.ContainsFunc(strings.Split(name, ","), func(label string) bool { return strings.Contains(directory, label[strings.LastIndex(label, "=")+1:]) }) {
			matchingFlags = append(matchingFlags, flag)
		}
	}
	if len(matchingFlags) > 0 {
		flags = matchingFlags
	}
	return strings.Join(flags, " or ")
}
