package operator

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// This file holds the state transitions. They perform no I/O, and each leaves a
// state that already has its effect unchanged.

// publication is one run of publish, which is ordered against concurrent commands
// without clocks: it yields to every release committed after it started, except
// by a publication that had started before it.
type publication struct {
	release  record.Release // without a Position
	isStaged bool
	// start is the newest state when the command started.
	start record.State
}

// announceUpload lets servers download the release before it is durable at the origin.
func (p publication) announceUpload(next *record.State) error {
	if err := p.checkAllowed(*next); err != nil {
		return err
	}
	if !p.isRelease(next.Uploading) && !p.isRelease(next.Active) && !p.isRelease(next.Staged) {
		next.Action, next.Uploading = record.ActionUpload, assignPosition(p.release, next)
	}
	return nil
}

// commitRelease makes the release, which is durable at the origin, active or staged.
func (p publication) commitRelease(next *record.State) error {
	if err := p.checkAllowed(*next); err != nil {
		return err
	}
	// A small release is committed without an announcement, so it has not yet
	// displaced an upload that started before it.
	isNew := !p.isRelease(next.Active) && !p.isRelease(next.Staged)
	if p.isRelease(next.Uploading) || isNew && isSameRelease(next.Uploading, p.start.Uploading) {
		next.Uploading = nil
	}
	switch {
	case p.isRelease(next.Active), p.isRelease(next.Staged) && p.isStaged:
		next.Action = record.ActionPublish
	case p.isRelease(next.Staged):
		promoteStaged(next)
	case p.isStaged:
		next.Action, next.Staged, next.Canaries = record.ActionStage, assignPosition(p.release, next), nil
		addRecent(next, *next.Staged)
	default:
		next.Action = record.ActionPublish
		replaceActive(next, p.release)
	}
	return nil
}

// checkAllowed returns an error if the name is taken or the publication is superseded.
func (p publication) checkAllowed(state record.State) error {
	existing := findRecent(state, p.release.Name)
	if err := upload.CheckNameReuse(existing, p.release.ManifestDigest); err != nil {
		return err
	}
	if p.isRelease(state.Active) || p.isRelease(state.Staged) {
		return nil
	}
	if existing != nil {
		return explainRepublication(p.release.Name, state)
	}
	if p.isRelease(state.Uploading) {
		return nil // no command that started later has announced or committed a release
	}
	for _, committed := range []*record.Release{state.Staged, state.Active} {
		if committed != nil && committed.Position.Compare(p.start.Position) > 0 && !isSameRelease(committed, p.start.Uploading) {
			return fmt.Errorf("release %q was %w by release %q during publication, and is not published",
				p.release.Name, ErrSuperseded, committed.Name)
		}
	}
	return nil
}

func (p publication) isRelease(other *record.Release) bool { return isSameRelease(&p.release, other) }

// explainRepublication is the error of a publish that would move the fleet backwards.
func explainRepublication(name string, state record.State) error {
	return fmt.Errorf("release %q is already published and was %w by %s; use rollback to return to it",
		name, ErrSuperseded, describeTarget(state))
}

// rollBackTo activates release again, and withdraws the staged and uploading releases.
func rollBackTo(next *record.State, release record.Release) error {
	if isSameRelease(&release, next.Staged) {
		return fmt.Errorf("release %q is staged; use activate to switch to it", release.Name)
	}
	next.Action, next.Uploading = record.ActionRollback, nil
	// Canaries of a staged release switch back only to a higher position.
	if !isSameRelease(&release, next.Active) || next.Staged != nil {
		replaceActive(next, release)
	}
	return nil
}

// activateStaged activates the staged release where selectors match, or
// everywhere if there are none.
func activateStaged(next *record.State, name string, selectors []record.Selector) error {
	next.Action = record.ActionActivate
	switch {
	case next.Active != nil && next.Active.Name == name:
	case next.Staged == nil:
		return fmt.Errorf("cannot activate release %q: no release is staged; use publish --stage, or rollback for an earlier release", name)
	case next.Staged.Name != name:
		return fmt.Errorf("cannot activate release %q: the staged release is %q", name, next.Staged.Name)
	case len(selectors) == 0:
		promoteStaged(next)
	default:
		for _, selector := range selectors {
			if !slices.Contains(next.Canaries, selector) {
				next.Canaries = append(next.Canaries, selector)
			}
		}
	}
	return nil
}

// promoteStaged keeps the position of the release, so canaries do not activate it twice.
func promoteStaged(next *record.State) {
	next.Action, next.Active, next.Staged, next.Canaries = record.ActionActivate, next.Staged, nil, nil
	addRecent(next, *next.Active)
}

func replaceActive(next *record.State, release record.Release) {
	next.Active, next.Staged, next.Canaries = assignPosition(release, next), nil, nil
	addRecent(next, *next.Active)
}

// assignPosition returns release with the position of next.
func assignPosition(release record.Release, next *record.State) *record.Release {
	release.Position = next.Position
	return &release
}

// addRecent puts release first in Recent, and evicts the oldest release that is not active.
func addRecent(next *record.State, release record.Release) {
	others := slices.DeleteFunc(next.Recent, func(other record.Release) bool { return other.Name == release.Name })
	if last := len(others) - 1; len(others) == record.MaxRecentCount {
		if isSameRelease(&others[last], next.Active) {
			last--
		}
		others = slices.Delete(others, last, last+1)
	}
	next.Recent = slices.Insert(others, 0, release)
}

func findRecent(state record.State, name string) *record.Release {
	if index := slices.IndexFunc(state.Recent, func(release record.Release) bool { return release.Name == name }); index >= 0 {
		return &state.Recent[index]
	}
	return nil
}

func isSameRelease(a, b *record.Release) bool {
	return a != nil && b != nil && a.Name == b.Name && a.ManifestDigest == b.ManifestDigest
}

// getTarget returns the staged release, or else the active release, or nil.
func getTarget(state record.State) *record.Release {
	if state.Staged != nil {
		return state.Staged
	}
	return state.Active
}

func describeTarget(state record.State) string {
	if target := getTarget(state); target != nil {
		return fmt.Sprintf("release %q", target.Name)
	}
	return "record " + state.Position.String()
}
