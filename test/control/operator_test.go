package control

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// edit is the next state of the fleet and of its channel.
type edit struct {
	record.Channel

	name  string
	fleet *record.State
}

func computeDigest(releaseName string) manifest.Digest { return sha256.Sum256([]byte(releaseName)) }

func (w *world) commitRecord(action record.Action, command func(*edit)) bool {
	return w.commitRecordIn(channelName, action, command)
}

// commitRecordIn reports whether the trackers have committed the result of command, in the channel called name, within 15 s.
func (w *world) commitRecordIn(name string, action record.Action, command func(*edit)) bool {
	parent := w.committed
	state := w.getController().ApplyRollbacks(parent.GetState()).Clone()
	state.Position.Generation, state.Position.Sequence, state.Position.Nonce = 1, state.Position.Sequence+1, w.random.Uint64N(1<<63)
	if action == record.ActionRecoverGroup {
		state.Position.Epoch, state.Position.Sequence = state.Position.Epoch+1, 1
	}
	state.Action, state.ParentDigest, state.Lineage, state.Trackers = action, parent.GetDigest(), record.NewLineage(parent), record.TrackerGroup{ID: 1 + state.Position.Epoch}
	for _, each := range w.trackers {
		state.Trackers.Addresses = append(state.Trackers.Addresses, each.member.Address)
	}
	next := &edit{Channel: state.GetChannel(name), name: name, fleet: &state}
	command(next)
	state.Channels[name] = next.Channel
	signed := w.records.Sign(state)
	for range 30 {
		for _, each := range w.trackers {
			w.scheduleOn(&each.host, 0, func() { each.member.Submit(parent, signed) })
		}
		if w.runUntil(500*time.Millisecond, func() bool { return w.committed != parent }) {
			break
		}
	}
	return w.committed == signed
}

func (w *world) requireCommit(action record.Action, command func(*edit)) {
	w.t.Helper()
	w.requireCommitIn(channelName, action, command)
}

func (w *world) requireCommitIn(name string, action record.Action, command func(*edit)) {
	w.t.Helper()
	require.True(w.t, w.commitRecordIn(name, action, command), "%s is not committed", action)
}

func (w *world) newRelease(next *edit, name string) *record.Release {
	for _, each := range w.servers {
		each.isDisturbed = each.isDisturbed && (each.isDrained || each.second != nil && each.second.isDrained || each.isDown || each.side != 0 || each.pausedUntil > w.now || next.fleet.IsCordoned(each.config.Self.Name))
	}
	if !slices.Contains(w.releaseNames, name) {
		w.releaseNames = append(w.releaseNames, name)
	}
	return &record.Release{Name: name, ManifestDigest: computeDigest(name), Position: next.fleet.Position}
}

func (w *world) replaceActive(next *edit, release *record.Release) {
	if replaced := next.Active; replaced != nil {
		observed := w.getController().Channels[next.name].FindRollout(replaced.Position)
		isWithdrawn := release.IsRollback && release.Name != replaced.Name
		next.AddPastRollout(record.PastRollout{Release: *replaced, IsGood: observed != nil && observed.Result == rollout.ResultSucceeded && !isWithdrawn})
	}
	next.Active, next.Plan, next.Staged, next.Canaries = release, nil, nil, nil
}

func (w *world) publishRelease(name string) func(*edit) {
	return func(next *edit) { w.replaceActive(next, w.newRelease(next, name)) }
}

func (w *world) rollBackToFirst() func(*edit) {
	return func(next *edit) {
		release := w.newRelease(next, "v1")
		release.IsRollback = true
		w.replaceActive(next, release)
	}
}

func (w *world) deployRelease(name string, plan record.Plan) func(*edit) {
	return func(next *edit) {
		w.publishRelease(name)(next)
		plan.ReleasePosition, plan.Fallback = next.fleet.Position, rollout.GetFallback(next.Channel)
		next.Plan = &plan
	}
}

func (w *world) stageRelease(name string, canaries ...record.Selector) func(*edit) {
	return func(next *edit) { next.Staged, next.Canaries = w.newRelease(next, name), canaries }
}

func (w *world) promoteStaged(next *edit) {
	if next.Staged != nil {
		w.replaceActive(next, next.Staged)
	}
}

func clearHalt(next *edit) { next.HaltClearedPosition = next.fleet.Position }

func retryHooks(next *edit) { next.HookRetryPosition = next.fleet.Position }

func (w *world) cordonServers(names ...string) func(*edit) {
	return func(next *edit) {
		next.fleet.CordonedNames = record.MergeNames(names)
		for _, name := range names {
			w.findServer(name).isDisturbed = true
		}
	}
}
