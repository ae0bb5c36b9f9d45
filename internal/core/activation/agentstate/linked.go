package agentstate

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// A symlink can name another release than the State: after a restore of one of the two, and after a move
// to another fleet, which deletes the State. The service runs that release, so the server is not a new one.

func (v *View) isLinked(release *record.Release) bool {
	return v.linkedID != manifest.Digest{} && (release.GetID() == v.linkedID || v.Current == Release{} && release.ManifestDigest == v.inputs.LinkedDigest)
}

// resolveSymlink sets linked and LinkedName.
func (v *View) resolveSymlink(candidates []*record.Release) {
	for _, release := range append(slices.Clip(candidates), v.listPastReleases()...) {
		if v.isLinked(release) && v.linkedID != v.Current.GetID() && release.Position.Compare(v.linked.Position) > 0 {
			v.linked = newRelease(release)
		}
	}
	if v.Current != (Release{}) || v.linkedID == (manifest.Digest{}) {
		v.LinkedName = ""
		return
	}
	if index := slices.IndexFunc(v.Channel.Recent, func(release record.Release) bool { return v.isLinked(&release) }); index >= 0 {
		v.LinkedName = v.Channel.Recent[index].Name
	}
	v.LinkedName = cmp.Or(v.linked.Name, v.LinkedName)
}

// canUndrainLinked reports whether the hook of the symlink's target may end a drain, since there is no Current.
func (v *View) canUndrainLinked() bool {
	return v.Current == Release{} && slices.Contains(v.inputs.HeldDigests, v.inputs.LinkedDigest) && !v.mayHavePassed(v.linked.Position)
}

// describeLinked returns the symlink's target without a position. Its name is its ID if no record of this fleet has one.
func (v *View) describeLinked() Release {
	return Release{Name: cmp.Or(v.LinkedName, v.linkedID.String()), ManifestDigest: v.linkedID, Variant: v.linked.Variant}
}
