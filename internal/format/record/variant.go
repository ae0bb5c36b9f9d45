package record

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unique"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

// A release with variants has one manifest for each. In a record it is unresolved: its ManifestDigest is
// a hash of theirs, and names no manifest, so code that does not resolve it can open and activate nothing.
// A resolved release has the content fields of one variant, and is otherwise an ordinary release.

const (
	// MaxVariantCount limits the variants of one release.
	MaxVariantCount = 16
	// DefaultVariant is the name of the variant without labels. Any other name is a topology.Labels.
	DefaultVariant = "default"
)

// Variants is an immutable list of contents. It is an interned linked list, so that a Release is comparable.
type Variants struct{ head unique.Handle[variantNode] }

type variantNode struct {
	content any // a Release, which cannot contain itself
	next    any // the remaining Variants
}

// GetVariantLabels returns the labels that a server needs for the variant called name.
func GetVariantLabels(name string) topology.Labels {
	if name == DefaultVariant {
		return ""
	}
	return topology.Labels(name)
}

// CompareVariantNames orders a variant before those with fewer labels. So a server whose
// variant is missing from a prefix of the list selects no other, as during an upload.
func CompareVariantNames(a, b string) int {
	return cmp.Or(cmp.Compare(strings.Count(b, "="), strings.Count(a, "=")), cmp.Compare(a, b))
}

// SelectVariant returns the one of names that matches labels, and includes the labels of every other match.
func SelectVariant(names []string, labels topology.Labels) (string, error) {
	matches := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !labels.Includes(GetVariantLabels(name)) })
	if len(matches) == 0 {
		return "", fmt.Errorf("labels %q match none of the variants %q", labels, names)
	}
	selected := slices.MinFunc(matches, CompareVariantNames)
	if slices.ContainsFunc(matches, func(name string) bool { return !GetVariantLabels(selected).Includes(GetVariantLabels(name)) }) {
		return "", fmt.Errorf("labels %q match several variants, %q", labels, matches)
	}
	return selected, nil
}

// HasVariants reports whether r, which may be nil, has variants, and is resolved or not.
func (r *Release) HasVariants() bool { return r != nil && r.Variants != Variants{} }

// IsUnresolved reports whether r, which may be nil, has variants and describes none of them.
func (r *Release) IsUnresolved() bool { return r.HasVariants() && r.Variant == "" }

// withContent returns r with the fields of content that differ between variants.
func (r *Release) withContent(content Release) Release {
	merged := *r
	merged.Variant, merged.ManifestDigest, merged.ManifestSize, merged.SizeBytes = content.Variant, content.ManifestDigest, content.ManifestSize, content.SizeBytes
	merged.PieceSize, merged.IsDraft, merged.DraftDigest, merged.Delta = content.PieceSize, content.IsDraft, content.DraftDigest, content.Delta
	merged.Fingerprint = content.Fingerprint
	return merged
}

// iterateContents yields releases that have only the fields of withContent.
func (v Variants) iterateContents(yield func(Release) bool) {
	for v != (Variants{}) {
		node := v.head.Value()
		content, _ := node.content.(Release)
		if v, _ = node.next.(Variants); !yield(content) {
			return
		}
	}
}

// WithVariants returns r, unresolved, with the variants of contents.
func (r *Release) WithVariants(contents []Release) Release {
	var whole Release
	var variants Variants
	digests, fingerprints, hasFingerprints := []byte("rackswarm variants\n"), []byte{}, true
	for _, content := range contents {
		whole.SizeBytes += content.SizeBytes
		whole.ManifestSize, whole.PieceSize, whole.IsDraft = max(whole.ManifestSize, content.ManifestSize), max(whole.PieceSize, content.PieceSize), whole.IsDraft || content.IsDraft
		digests = fmt.Appendf(digests, "%s %x\n", content.Variant, content.ManifestDigest[:])
		fingerprints, hasFingerprints = fmt.Appendf(fingerprints, "%s %016x\n", content.Variant, content.Fingerprint), hasFingerprints && content.Fingerprint != 0
	}
	for _, content := range slices.Backward(contents) {
		variants = Variants{unique.Make(variantNode{content: new(Release).withContent(content), next: variants})}
	}
	if whole.ManifestDigest = sha256.Sum256(digests); hasFingerprints {
		digest := sha256.Sum256(fingerprints)
		whole.Fingerprint = binary.BigEndian.Uint64(digest[:])
	}
	whole = r.withContent(whole)
	whole.Variants = variants
	return whole
}

// JoinVariants returns r, which may be nil, as a record has it.
func (r *Release) JoinVariants() *Release {
	if r == nil || r.Variant == "" {
		return r
	}
	return new(r.WithVariants(slices.Collect(r.Variants.iterateContents)))
}

// ListVariantNames returns the names of the variants of r.
func (r *Release) ListVariantNames() (names []string) {
	for content := range r.Variants.iterateContents {
		names = append(names, content.Variant)
	}
	return names
}

// FindVariant returns r resolved to the variant called name, or nil. A release without variants has only the empty name.
func (r *Release) FindVariant(name string) *Release {
	if r == nil || name == "" && !r.HasVariants() {
		return r
	}
	for content := range r.Variants.iterateContents {
		if content.Variant == name {
			return new(r.withContent(content))
		}
	}
	return nil
}

// CheckLabels returns why labels select no variant of r, which may be nil. It accepts any for a release without variants.
func (r *Release) CheckLabels(labels topology.Labels) error {
	if !r.HasVariants() {
		return nil
	}
	if _, err := SelectVariant(r.ListVariantNames(), labels); err != nil {
		return fmt.Errorf("release %q: %w", r.Name, err)
	}
	return nil
}

// ResolveVariant returns the variant of r that labels select. It returns r unless that is unresolved and passes CheckLabels.
func (r *Release) ResolveVariant(labels topology.Labels) *Release {
	if r.IsUnresolved() {
		if name, err := SelectVariant(r.ListVariantNames(), labels); err == nil {
			return r.FindVariant(name)
		}
	}
	return r
}

// ListContents returns releases with each unresolved one replaced by all of its variants.
func ListContents(releases ...*Release) (contents []*Release) {
	for _, release := range releases {
		if !release.IsUnresolved() {
			contents = append(contents, release)
			continue
		}
		for content := range release.Variants.iterateContents {
			contents = append(contents, new(release.withContent(content)))
		}
	}
	return contents
}

// IncludesContent reports whether content is r, or a result of ListContents for r. Either may be nil.
func (r *Release) IncludesContent(content *Release) bool {
	return r == content || r.IsUnresolved() && content != nil && r.Variants == content.Variants && r.Position == content.Position
}

// ResolveVariants returns s after ResolveVariant for every release. The result must not be signed.
func (s State) ResolveVariants(labels topology.Labels) State {
	signed := s.Channels
	s.Channels = maps.Clone(signed)
	for name, channel := range signed {
		if !slices.ContainsFunc(channel.listAllReleases(), (*Release).IsUnresolved) {
			continue
		}
		if channel = channel.clone(); channel.Plan != nil {
			channel.Plan = new(*channel.Plan)
			channel.Plan.Fallback = clonePointer(channel.Plan.Fallback)
		}
		for _, release := range channel.listAllReleases() {
			*release = *release.ResolveVariant(labels)
		}
		s.Channels[name] = channel
	}
	return s
}

// listAllReleases is listKnownReleases with those of the earlier canaries and the plan.
func (c Channel) listAllReleases() []*Release {
	releases := c.listKnownReleases()
	for index := range c.EarlierCanaries {
		releases = append(releases, &c.EarlierCanaries[index].Release)
	}
	if c.Plan != nil && c.Plan.Fallback != nil {
		releases = append(releases, c.Plan.Fallback)
	}
	return releases
}

func encodeVariants(variants Variants) (messages []*recordpb.Release) {
	for content := range variants.iterateContents {
		message := EncodeRelease(&content)
		message.Position, message.ContinuedPosition, message.SelectedPosition = nil, nil, nil
		messages = append(messages, message)
	}
	return messages
}

// decodeVariants returns release with the variants of message. It derives the content fields from those, so that they cannot disagree.
func decodeVariants(release *Release, message *recordpb.Release) (*Release, error) {
	if count := len(message.GetVariants()); count > MaxVariantCount {
		return nil, fmt.Errorf("release %q: %d variants exceed the limit of %d", release.Name, count, MaxVariantCount)
	}
	var contents []Release
	for _, encoded := range message.GetVariants() {
		content, err := decodeReleaseFields(encoded)
		if err != nil {
			return nil, err
		}
		content.Variant = encoded.GetVariant()
		contents = append(contents, *content)
	}
	if len(contents) > 0 {
		release = new(release.WithVariants(contents))
	}
	if name := message.GetVariant(); name != "" {
		if release = release.FindVariant(name); release == nil {
			return nil, fmt.Errorf("release %q has no variant %.255q", message.GetName(), name)
		}
	}
	return release, nil
}

func (r *Release) validateVariants(recordPosition Position) error {
	if r.Variant != "" {
		return fmt.Errorf("release %q is resolved to variant %.255q, which every server would activate", r.Name, r.Variant)
	}
	var problems []error
	previous := ""
	for content := range r.Variants.iterateContents {
		if content.Variant == "" || previous != "" && CompareVariantNames(previous, content.Variant) >= 0 {
			return fmt.Errorf("variants %q of release %q are not named, distinct and in order", r.ListVariantNames(), r.Name)
		}
		previous, content.Variant, content.Name = content.Variant, "", r.Name
		problems = append(problems, GetVariantLabels(previous).Validate(), content.validate(recordPosition))
	}
	return errors.Join(problems...)
}
