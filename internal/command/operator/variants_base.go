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
		base, err := variant.fetchBaseManifest(ctx)
		if err == nil {
			err = (&chunking.Base{Manifest: base}).CheckStrippedDirectory(variant.listing)
		}
		if err != nil {
			return addVariantName(variant.variantName, err)
		}
		bases[index] = make(baseFileIndex, len(base.Files))
		for _, file := range base.Files {
			bases[index][file.Path] = base.ComputeFileDigest(file)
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
	return nil
}

// fetchBaseManifest uses another publisher, since the connection of p would be idle during the uploads of earlier variants.
func (p *publisher) fetchBaseManifest(ctx context.Context) (*manifest.Manifest, error) {
	reader := p.operator.newPublisher(p.request)
	defer reader.connector.disconnect()
	reader.latest, reader.reservation, reader.baseRelease = p.latest, p.reservation, p.baseRelease
	if err := reader.fetchInventory(ctx, []manifest.Digest{p.baseRelease.ManifestDigest}); err != nil {
		return nil, err
	}
	return reader.getBaseManifest(), nil
}

// checkOmittedVariant refuses a new common file at DIR/PATH if the variants in bases differ at PATH, and one of them
// has no --variant. Any file of a sole variant counts as differing, since a manifest does not mark the common ones.
func (p *publisher) checkOmittedVariant(bases []baseFileIndex, filePath string) error {
	differsFrom := func(basePath string, digest manifest.Digest) bool {
		return slices.ContainsFunc(bases, func(base baseFileIndex) bool { return base[basePath] != digest })
	}
	isInBase := func(basePath string) bool { return differsFrom(basePath, manifest.Digest{}) }
	if len(p.request.VariantDirectories) == len(bases) || isInBase(filePath) {
		return nil
	}
	for offset, character := range filePath {
		if character != '/' {
			continue
		}
		if directory, suffix := filePath[:offset], filePath[offset+1:]; differsFrom(suffix, bases[0][suffix]) || len(bases) == 1 && isInBase(suffix) {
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
