package agentstate

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
)

// A server that restarts with other labels may have releases whose variants those no longer select. It keeps
// the symlink, since the labels may be the mistake, but neither loads such a release again nor reports it as
// active. It activates the selected variant at the position of Current, or a later release.

// HasWrongVariant reports whether the server's labels do not select the variant of Current.
func (v *View) HasWrongVariant() bool { return v.isWrongVariant(v.Current) }

// ListVariantNames returns the variant of Current, and then the others of its release that the record has. It is empty without variants.
func (v *View) ListVariantNames() []string {
	if v.Current.Variant == "" {
		return nil
	}
	names := []string{v.Current.Variant}
	if known := v.Channel.FindCommittedRelease(v.Current.Name); known != nil {
		names = append(names, slices.DeleteFunc(known.ListVariantNames(), func(name string) bool { return name == v.Current.Variant })...)
	}
	return names
}

func (v *View) isWrongVariant(release Release) bool {
	if release.Variant == "" {
		return false
	}
	known := v.Channel.FindCommittedRelease(release.Name)
	return !v.hasLabelsOf(release) || known.HasVariants() && known.Variant != release.Variant
}

// hasLabelsOf reports whether the server has every label that the variant of release requires.
func (m *Machine) hasLabelsOf(release Release) bool {
	return release.Variant == "" || m.config.Self.Labels.Includes(record.GetVariantLabels(release.Variant))
}

// isVariantChangeDelayed reports whether release is another variant of Current, which a pause or a cordon withholds.
// A rollback is exempt from those only until the server has activated it.
func (v *View) isVariantChangeDelayed(release *record.Release) bool {
	return release.Position == v.Current.Position && (v.inputs.Fleet.Limits.IsPaused || v.inputs.Fleet.IsCordoned(v.config.Self.Name))
}

func (v *View) explainWrongVariant() string {
	return fmt.Sprintf("current has variant %q of release %q, which labels %q do not select", v.Current.Variant, v.Current.Name, v.config.Self.Labels)
}
