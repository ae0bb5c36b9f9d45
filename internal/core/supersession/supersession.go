// Package supersession decides which release a server finishes when releases arrive faster than it downloads and activates them.
//
// A release that the server began while it was up to date is overtaken at once, so one urgent fix waits for nothing.
// A release that has overtaken another, or has waited for one, is pinned: the server finishes and activates it, and then
// skips to the newest. So a server abandons at most one download between two activations, and is out of date for at most two transfers.
//
// The servers of a rack pin the same release, since each joins an earlier one whose download is further along on a rack peer.
// IsPermitted ends a pin, so no withdrawn release is activated. No function performs I/O or reads a clock.
package supersession

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
)

// maxReleaseCount limits the releases of a Backlog that are not pinned. It can join a rack peer in any of them.
const maxReleaseCount = 64

// IsPermitted reports whether channel still permits the release at position, which was active without a plan.
// A later rollback, a plan, a recovery, a new key and a failed rollout each withdraw it. Once PastRollouts
// has dropped the release, the caller must know from an earlier record that it has not failed.
func IsPermitted(channel record.Channel, position record.Position) bool {
	active := channel.Active
	if active == nil || channel.GetPlan() != nil || position.Compare(active.Position) > 0 {
		return false
	}
	if position.Generation != active.Position.Generation || position.Epoch != active.Position.Epoch {
		return false
	}
	for _, release := range []*record.Release{active, channel.ReplacedRollback} {
		if release != nil && release.IsRollback && release.Position.Compare(position) >= 0 {
			return false
		}
	}
	past := findPastRollout(channel, position)
	return past == nil || past.Outcome != record.OutcomeFailed
}

func findPastRollout(channel record.Channel, position record.Position) *record.PastRollout {
	if index := slices.IndexFunc(channel.PastRollouts, func(past record.PastRollout) bool { return past.Release.Position == position }); index >= 0 {
		return &channel.PastRollouts[index]
	}
	return nil
}

// Download is the state of one release on a server and in its rack.
type Download struct {
	// IsComplete is set once the server has had every piece, also during a reread.
	IsComplete bool
	// IsStalled is set if the server has received no piece for a long time, so that no node may hold the release any more.
	IsStalled bool
	// RackFraction is the highest share of the pieces on the server and on the rack peers, of those that are downloading it. It is negative if none is.
	RackFraction float64
}

// Input is what a server knows of one channel.
type Input struct {
	Channel record.Channel
	// FinishedPosition is the highest whose activation has succeeded or failed on the server, and AttemptPosition that of a running one, or zero.
	FinishedPosition, AttemptPosition record.Position
	// IsActiveWithheld is set if a pause, a cordon, a halt or another assigned release keeps the server from the active release.
	IsActiveWithheld bool
	// BlockedPositions are halted, or have failed on the server.
	BlockedPositions []record.Position
	GetDownload      func(*record.Release) Download
}

// Backlog is what a server has yet to activate in one channel. It is immutable, and the zero value is that of a new process.
type Backlog struct {
	// releases are permitted, unfinished and not overtaken, in ascending order of position.
	releases []*record.Release
	// activePosition is that of the active release in the last Input.
	activePosition record.Position
	// isBehind is set if the predecessor of that release was unfinished at its replacement, or a rack peer has pinned one of releases. Only then is a release pinned.
	isBehind bool
	// attempt is being activated, complete is the newest that the server holds, and download is a later one. Each may be nil.
	attempt, complete, download *record.Release
}

// Advance returns the Backlog that follows from input.
func (b Backlog) Advance(input Input) Backlog {
	active := input.Channel.Active
	if active == nil || input.IsActiveWithheld {
		return Backlog{}
	}
	next := Backlog{activePosition: active.Position, isBehind: b.isBehind}
	if b.isContinuedBy(input.Channel) {
		next.releases = slices.Clone(b.releases)
	}
	if active.Position != b.activePosition {
		next.isBehind = b.activePosition.Compare(input.FinishedPosition) > 0
		next.releases = append(next.releases, listMissedReleases(input.Channel, b.activePosition)...)
	}
	next.releases = slices.DeleteFunc(next.releases, input.isExcluded)
	// A server that starts during a stream of releases follows its rack.
	next.isBehind = next.isBehind || slices.ContainsFunc(next.releases, func(release *record.Release) bool { return input.GetDownload(release).RackFraction >= 0 })
	if !next.isBehind {
		return next
	}
	if !input.isExcluded(active) && !slices.ContainsFunc(next.releases, hasPositionOf(active)) {
		next.releases = append(next.releases, active)
	}
	next.pinReleases(input, b.download)
	return next
}

// isExcluded reports whether the server must not pin release.
func (i Input) isExcluded(release *record.Release) bool {
	switch {
	case release.IsMoved(), release.IsUnresolved(), release.Position.Compare(i.FinishedPosition) <= 0:
		return true
	case release.Position != i.Channel.Active.Position && i.GetDownload(release).IsStalled:
		return true
	default:
		return slices.Contains(i.BlockedPositions, release.Position) || !IsPermitted(i.Channel, release.Position)
	}
}

// listMissedReleases returns the replaced releases above position that other servers may have pinned, in ascending order:
// those without a plan that have themselves replaced an unfinished rollout.
func listMissedReleases(channel record.Channel, position record.Position) (releases []*record.Release) {
	for index := len(channel.PastRollouts) - 2; index >= 0; index-- {
		past := &channel.PastRollouts[index]
		if past.HadNoPlan && past.Release.Position.Compare(position) > 0 && channel.PastRollouts[index+1].Outcome != record.OutcomeSucceeded {
			releases = append(releases, &past.Release)
		}
	}
	return releases
}

func hasPositionOf(release *record.Release) func(*record.Release) bool {
	return func(other *record.Release) bool { return other.Position == release.Position }
}

// isContinuedBy reports whether channel has the outcome of the last active release that b has seen.
func (b Backlog) isContinuedBy(channel record.Channel) bool {
	return channel.Active != nil && channel.Active.Position == b.activePosition || findPastRollout(channel, b.activePosition) != nil
}

// pinReleases sets attempt, complete and download, and drops the releases that those have passed.
func (b *Backlog) pinReleases(input Input, previousDownload *record.Release) {
	candidates := b.releases
	for index, release := range b.releases {
		if release.Position == input.AttemptPosition {
			b.attempt, b.complete, candidates = release, nil, b.releases[index+1:]
		} else if input.GetDownload(release).IsComplete {
			b.complete, candidates = release, b.releases[index+1:]
		}
	}
	if index := slices.Index(candidates, previousDownload); index >= 0 {
		b.download = selectDownload(candidates[:index+1], input.GetDownload)
	} else {
		b.download = selectDownload(candidates, input.GetDownload)
	}
	recent := candidates[max(len(candidates)-maxReleaseCount, 0):]
	b.releases = slices.DeleteFunc(slices.Clone(b.releases), func(release *record.Release) bool {
		return !slices.Contains(recent, release) && !slices.Contains(b.ListPinned(), release)
	})
}

// selectDownload returns the one of candidates that is furthest along in the rack, and the last of equal ones, or nil.
// The candidates of a running download end with it, so it changes only to an earlier release, and finitely often.
func selectDownload(candidates []*record.Release, getDownload func(*record.Release) Download) (selected *record.Release) {
	var selectedFraction float64
	for _, release := range candidates {
		if fraction := getDownload(release).RackFraction; selected == nil || fraction >= selectedFraction {
			selected, selectedFraction = release, fraction
		}
	}
	return selected
}

// ListPinned returns the releases that the server keeps open before any other, in the order of their activation. At most the last is incomplete.
func (b Backlog) ListPinned() []*record.Release {
	return slices.DeleteFunc([]*record.Release{b.attempt, b.complete, b.download}, func(release *record.Release) bool { return release == nil })
}

// FindActivation returns the pinned release that the server activates next, or nil. channel may be later than that of the last Input.
func (b Backlog) FindActivation(channel record.Channel) *record.Release {
	if release := cmp.Or(b.attempt, b.complete, b.download); release != nil && b.isContinuedBy(channel) && IsPermitted(channel, release.Position) {
		return release
	}
	return nil
}
