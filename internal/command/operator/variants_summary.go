package operator

import (
	"slices"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/record"
)

// VariantSummary describes one variant of a publication.
type VariantSummary struct {
	SizeReport

	Variant        string `json:"variant"`
	ManifestDigest string `json:"manifest_digest"`
	FileCount      int    `json:"file_count"`
	UploadBytes    int64  `json:"upload_bytes"`
}

// addPart adds summary, which describes what part has published. The totals count a common file for each variant, as a rack with all of them imports it.
func (s *Summary) addPart(part *publisher, summary Summary) {
	if part.parent == nil {
		*s = summary
		return
	}
	sizes := summary.Sizes
	s.Variants = append(s.Variants, VariantSummary{
		SizeReport: sizes, Variant: part.variantName, ManifestDigest: part.release.ManifestDigest.String(), FileCount: summary.FileCount, UploadBytes: summary.UploadBytes,
	})
	s.FileCount += summary.FileCount
	s.UploadBytes += summary.UploadBytes
	s.Sizes.SizeBytes += sizes.SizeBytes
	s.Sizes.ReusedBytes += sizes.ReusedBytes
	s.Sizes.DeltaBytes += sizes.DeltaBytes
	s.Sizes.PlainBytes += sizes.PlainBytes
	s.Sizes.WireBytes += sizes.WireBytes
}

// mergePlans returns the plan of the whole release. plans are those of listParts.
func (p *publisher) mergePlans(plans []*Plan) *Plan {
	if len(p.variants) == 0 {
		return plans[0]
	}
	merged, contents := *plans[0], []record.Release{}
	merged.Summary, merged.ExpectedTime, merged.Shortages = Summary{}, 0, []SpaceShortage{}
	for index, plan := range plans {
		merged.addPart(p.variants[index], plan.Summary)
		merged.ExpectedTime, merged.Shortages, contents = merged.ExpectedTime+plan.ExpectedTime, append(merged.Shortages, plan.Shortages...), append(contents, plan.Release)
		merged.Changes = mergeChanges(merged.Changes, plan.Changes)
	}
	if first := p.variants[0]; merged.UploadBytes > first.inventory.AvailableBytes {
		merged.Shortages = slices.DeleteFunc(merged.Shortages, func(shortage SpaceShortage) bool { return shortage.Name == first.connector.name })
		merged.Shortages = append(merged.Shortages, SpaceShortage{Name: first.connector.name, NeededBytes: merged.UploadBytes, FreeBytes: first.inventory.AvailableBytes})
	}
	merged.Release = merged.Release.WithVariants(contents)
	merged.Discarded = findDiscarded(p.start.GetChannel(p.operator.channel), &merged.Release)
	return &merged
}

// mergeChanges returns the union of each list, which is nil if that of a or b is.
func mergeChanges(a, b chunking.Changes) chunking.Changes {
	mergePaths := func(a, b []string) []string {
		if a == nil || b == nil {
			return nil
		}
		return append([]string{}, record.MergeNames(a, b)...)
	}
	return chunking.Changes{
		AddedPaths: mergePaths(a.AddedPaths, b.AddedPaths), ReplacedPaths: mergePaths(a.ReplacedPaths, b.ReplacedPaths), RemovedPaths: mergePaths(a.RemovedPaths, b.RemovedPaths),
	}
}

// findDiscarded returns the staged release of channel if a publication of release replaces it, or nil.
func findDiscarded(channel record.Channel, release *record.Release) *record.Release {
	if isSameRelease(release, channel.Staged) || isSameRelease(release, channel.Active) {
		return nil
	}
	return channel.Staged
}
