package operator

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// A server switches only to a release above its last activation, so a recovery moves the selected history's releases above
// the discarded activations. record.Channel.Moves keeps their order with the activations of the selected history.

// movedNonceStep separates the positions of the releases that one recovery moves. A plan's rollback takes the nonce between two.
const movedNonceStep = 2

// computeActivationBound returns a position above which no server that follows head has activated a release of the channel called name.
func computeActivationBound(head *record.Record, name string) (bound record.Position) {
	channel := head.State.GetChannel(name)
	if getTarget(channel) == nil { // The channel may have been removed.
		return head.State.Position
	}
	for _, release := range channel.Recent {
		bound = selectHigherPosition(bound, release.Position)
	}
	return selectHigherPosition(bound, cmp.Or(channel.GetPlanRollback(), getTarget(channel)).Position)
}

func selectHigherPosition(a, b record.Position) record.Position {
	return slices.MaxFunc([]record.Position{a, b}, record.Position.Compare)
}

// listSelectedPositions returns the positions at which servers may have activated a release of the history of selected,
// in the channel called name. Those that selected names come first. records are those of all histories, in ascending order.
func listSelectedPositions(selected *record.Record, records []*record.Record, name string) (positions []record.Position) {
	channel, markers := selected.State.GetChannel(name), selected.State.Names.IndexDiscardMarkers()
	releases, others := append(listTargets(channel), channel.Reselections...), slices.Clone(channel.Recent)
	if fallback := rollout.GetFallback(channel); fallback != nil {
		releases = append(releases, *fallback)
	}
	for _, canary := range channel.EarlierCanaries {
		releases = append(releases, canary.Release)
	}
	for _, past := range channel.PastRollouts {
		releases = append(releases, past.Release)
	}
	for _, stored := range slices.Backward(records) {
		if earlier := stored.State.GetChannel(name); selected.DescendsFrom(stored) {
			if len(earlier.Canaries) == 0 {
				earlier.Staged = nil
			}
			others = append(others, listTargets(earlier)...)
		}
	}
	// Recent and the ancestors also have the releases that an earlier recovery has discarded.
	for _, release := range append(releases, slices.DeleteFunc(others, func(other record.Release) bool { return markers.IsDiscarded(name, &other) })...) {
		positions = append(positions, release.Position)
	}
	for _, move := range channel.Moves {
		positions = append(positions, move.From)
	}
	return positions
}

// moveReleasesAbove gives the releases that servers are to run new positions, in the same order, where they are below lastActivation.
// It returns the moves in descending order. hasChoice is set if --release has selected the active release.
func (c *channelEdit) moveReleasesAbove(lastActivation record.Position, hasChoice bool) (moves []record.Move) {
	lowest, fallback := cmp.Or(c.Active, c.Staged), rollout.GetFallback(c.Channel)
	if lowest == nil {
		return nil
	}
	position, plan := c.next.Position, c.GetPlan()
	moveRelease := func(release record.Release) *record.Release {
		if c.RehashPosition == release.Position {
			c.RehashPosition = position
		}
		moves = append(moves, record.Move{From: release.Position, To: position})
		release.Position, release.ContinuedPosition = position, release.Position
		position.Nonce -= movedNonceStep
		return &release
	}
	switch isShared := lowest.Position == lastActivation && !hasChoice; {
	case lowest.Position.Compare(lastActivation) < 0:
		if c.Staged != nil {
			c.Staged = moveRelease(*c.Staged)
		}
		for index, canary := range c.EarlierCanaries {
			c.EarlierCanaries[index].Release = *moveRelease(canary.Release)
		}
		if c.Active != nil {
			c.Active = moveRelease(*c.Active)
		}
	case isShared, fallback == nil, fallback.Position.Compare(lastActivation) >= 0, lowest.Position.Nonce < movedNonceStep:
		return nil
	default: // Only the fallback moves, so that no server repeats the activation of the active release.
		position = lowest.Position
		moves, position.Nonce = []record.Move{{From: position, To: position}}, position.Nonce-movedNonceStep
	}
	if plan != nil {
		c.Plan = new(*plan)
		c.Plan.ReleasePosition = c.Active.Position
	}
	if hasChoice { // That command applies to every server.
		moves = nil
	}
	// A step or a halt may withhold the active release from a server with a discarded one.
	switch index := slices.IndexFunc(c.PastRollouts, func(past record.PastRollout) bool {
		return fallback != nil && past.IsGood && past.Release.Position == fallback.Position
	}); {
	case fallback == nil:
	case plan != nil:
		c.Plan.Fallback = moveRelease(*fallback)
		c.Plan.Fallback.IsRollback = false // Only a rollback that is still in effect passes a pause.
	case index >= 0:
		past := c.PastRollouts[index]
		past.Release = *moveRelease(*fallback)
		past.Release.IsRollback = false
		c.AddPastRollout(past)
	}
	return moves
}

// updateMoves ranks each activation of the selected history among the releases of moves, which is a result of moveReleasesAbove.
func (c *channelEdit) updateMoves(inputs recoveryInputs, moves []record.Move) {
	var updated, repeated []record.Move
	for _, from := range listSelectedPositions(inputs.selected, inputs.records, c.next.ActionChannel) {
		to := c.TranslatePosition(from)
		switch index := slices.IndexFunc(moves, func(move record.Move) bool { return move.From.Compare(to) <= 0 }); {
		case index < 0, moves[index].From == moves[index].To:
		case moves[index].From == to:
			to = moves[index].To
		default:
			to = moves[index].To.GetPlanRollbackPosition()
		}
		move := record.Move{From: from, To: to}
		if to.Compare(from) <= 0 || len(updated) == record.MaxMoveCount || slices.Contains(updated, move) {
			continue
		}
		switch inputs.findActivationSource(c.next.ActionChannel, from) {
		case sourceAny:
			updated = append(updated, move)
		case sourceSelectedCanaries: // See record.Channel.IsRankUnconditional.
			updated, repeated = append(updated, move), append(repeated, move)
		case sourceDiscarded:
		}
	}
	c.Moves = slices.Concat(updated, repeated[:min(len(repeated), record.MaxMoveCount-len(updated))])
}
