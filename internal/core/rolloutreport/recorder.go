package rolloutreport

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

const (
	// MaxReportCount limits the reports of rollouts whose releases have left the record.
	MaxReportCount = 100
	// saveInterval is the time between two saves of a rollout whose state stays the same.
	saveInterval = 5 * time.Second
	// minMeasuredCopies is the share of a release that a rack must have received
	// for its rate to be that of its uplink, and not of its disks.
	minMeasuredCopies = 0.2
)

// rolloutKey identifies a rollout among those of one record.
type rolloutKey struct {
	Channel   string `json:"channel"`
	RolloutID string `json:"rollout_id"`
}

// rollout is one report with the state that produces it. Its JSON encoding is the saved form.
type rollout struct {
	Key rolloutKey `json:"key"`
	// IsInRecord is set until the release leaves the record.
	IsInRecord bool `json:"is_in_record"`
	// Report lacks the fields that buildReport computes, until Progress is nil.
	Report   Report    `json:"report"`
	Progress *progress `json:"progress,omitempty"`

	isDirty    bool
	savedAt    time.Time
	savedState State
}

// Recorder keeps the reports of one tracker. The zero value has none. It is not safe for concurrent use.
type Recorder struct {
	rollouts []*rollout // by ID
	// publicationStarts holds the time at which each running publication was first seen.
	publicationStarts map[rolloutKey]time.Time
	// inherited holds the rollouts that began before the tracker had caught up,
	// and is true for those that were already over.
	inherited  map[rolloutKey]bool
	removedIDs []int64
	// updatedAt is the time of the last Update, and resumedAt that of the last one that followed a pause of the tracker.
	updatedAt, resumedAt time.Time
}

// Restore adds a rollout that TakeChanges returned earlier.
func (r *Recorder) Restore(encoded []byte) error {
	restored := &rollout{}
	if err := json.Unmarshal(encoded, restored); err != nil {
		return err
	}
	if version := restored.Report.FormatVersion; version != FormatVersion {
		return fmt.Errorf("format version is %d, expected %d", version, FormatVersion)
	}
	if state := restored.Progress; state != nil {
		for name, server := range state.Servers {
			state.Servers[name] = cmp.Or(server, &serverProgress{})
		}
		state.isRestored = true
	} else {
		restored.Report.clearUnknownFields(nil)
	}
	restored.savedState = restored.Report.State
	r.rollouts = append(r.rollouts, restored)
	slices.SortFunc(r.rollouts, func(a, b *rollout) int { return cmp.Compare(a.Report.ID, b.Report.ID) })
	return nil
}

// NoteInherited takes the snapshots of a tracker that has not caught up. They
// lack servers, and show only which rollouts began without the tracker.
func (r *Recorder) NoteInherited(snapshot *fleetstatus.Snapshot) {
	r.inherited = map[rolloutKey]bool{}
	for _, current := range listSteps(snapshot, time.Time{}) {
		r.inherited[current.getKey()] = false
	}
}

// Update advances every report to snapshot, which was taken at now.
func (r *Recorder) Update(snapshot *fleetstatus.Snapshot, now time.Time) {
	now = now.UTC().Truncate(time.Millisecond)
	if !r.updatedAt.IsZero() && now.Sub(r.updatedAt) > maxStepInterval {
		r.resumedAt = now
	}
	r.updatedAt = now
	steps := listSteps(snapshot, now)
	isInRecord, byKey := make(map[rolloutKey]bool, len(steps)), make(map[rolloutKey]*rollout, len(steps))
	for _, current := range steps {
		isInRecord[current.getKey()] = true
	}
	maps.DeleteFunc(r.inherited, func(key rolloutKey, _ bool) bool { return !isInRecord[key] })
	for _, known := range r.rollouts {
		if known.IsInRecord && !isInRecord[known.Key] {
			known.leaveRecord(snapshot, now)
		} else if known.IsInRecord {
			byKey[known.Key] = cmp.Or(byKey[known.Key], known)
		}
	}
	for _, current := range steps {
		current.isResuming = now.Sub(r.resumedAt) < fleetstatus.AbsenceTimeout
		if known := byKey[current.getKey()]; known == nil {
			r.startRollout(current)
		} else if known.Progress != nil && known.update(current) {
			known.isDirty = true
		}
	}
	r.notePublications(snapshot, now)
	for len(r.rollouts) > MaxReportCount+len(steps) {
		index := slices.IndexFunc(r.rollouts, func(known *rollout) bool { return !known.IsInRecord })
		if index < 0 {
			break
		}
		r.removedIDs, r.rollouts = append(r.removedIDs, r.rollouts[index].Report.ID), slices.Delete(r.rollouts, index, index+1)
	}
}

// listSteps returns one step for each rollout in the record of snapshot.
func listSteps(snapshot *fleetstatus.Snapshot, now time.Time) []*step {
	var steps []*step
	for _, name := range snapshot.State.ListChannelNames() {
		channel := snapshot.State.GetChannel(name)
		releases := channel.ListReleases()
		for index, release := range releases {
			// The upload of a committed release only restores the origin's copy.
			if !slices.ContainsFunc(releases[:index], func(earlier *record.Release) bool { return earlier.Name == release.Name }) {
				steps = append(steps, &step{snapshot: snapshot, channel: name, role: fleetstatus.GetRole(channel, release), release: release, now: now})
			}
		}
	}
	return steps
}

func (s *step) getKey() rolloutKey {
	return rolloutKey{Channel: s.channel, RolloutID: fleetstatus.GetRolloutID(s.release)}
}

func (r *Recorder) notePublications(snapshot *fleetstatus.Snapshot, now time.Time) {
	previous := r.publicationStarts
	r.publicationStarts = map[rolloutKey]time.Time{}
	for name, channel := range snapshot.State.Channels {
		for _, publication := range channel.Publications {
			key := rolloutKey{Channel: name, RolloutID: publication.ReleaseName}
			r.publicationStarts[key] = cmp.Or(previous[key], now)
		}
	}
}

func (r *Recorder) startRollout(current *step) {
	key, release := current.getKey(), current.release
	isOver, isInherited := r.inherited[key]
	if isOver {
		return
	}
	view := current.snapshot.DescribeRollout(key.Channel, release)
	started := &rollout{
		Key: key, IsInRecord: true, isDirty: true,
		Report: Report{
			FormatVersion: FormatVersion, ID: current.now.UnixMilli(), Channel: key.Channel, Release: release.Name, IsRollback: release.IsRollback,
			Operator:  cmp.Or(view.LastChange, &fleetstatus.Change{}).Operator,
			StartedAt: current.now, IsPartial: isInherited,
		},
		Progress: &progress{UpdatedAt: current.now, AnnouncedAt: current.now, SampleInterval: minSampleInterval, Traffic: trafficProgress{BestRates: r.listBestRates()}},
	}
	if failed := fleetstatus.FindRolledBackRelease(current.snapshot.State.GetChannel(key.Channel), release); failed != nil {
		started.Report.RolledBackRelease = failed.Name
	}
	if len(r.rollouts) > 0 {
		started.Report.ID = max(started.Report.ID, r.rollouts[len(r.rollouts)-1].Report.ID+1)
	}
	startedAt, isPublication := r.publicationStarts[key]
	switch isMissed := isStartMissed(current, view); {
	case isMissed && isPublication:
		started.Report.StartedAt, started.Report.UnobservedSeconds = startedAt, computeSeconds(startedAt, current.now)
	case isMissed:
		started.Report.IsPartial = true
	case isPublication:
		started.Report.StartedAt = startedAt
		started.Report.addBottleneck(CausePublication, "the publisher was reading its source", current.now.Sub(startedAt))
	}
	started.update(current)
	if delete(r.inherited, key); isInherited && started.Report.State != StateInProgress {
		r.inherited[key] = true // nothing is known about how it went
		return
	}
	r.rollouts = append(r.rollouts, started)
}

// leaveRecord ends a rollout whose release is no longer in the record of snapshot.
func (r *rollout) leaveRecord(snapshot *fleetstatus.Snapshot, now time.Time) {
	r.IsInRecord, r.isDirty = false, true
	if r.Progress == nil {
		return
	}
	channel, gap := snapshot.State.GetChannel(r.Key.Channel), now.Sub(r.Progress.UpdatedAt)
	r.Report.HasPlanFailed = r.applyPlanFailures(snapshot)
	r.Report.IsEndUnobserved = r.Report.IsEndUnobserved || gap > maxStepInterval
	commitIndex := slices.IndexFunc(channel.Recent, func(release record.Release) bool {
		return release.Name == r.Report.Release && release.Position.Compare(r.Report.Position) > 0
	})
	switch state := r.Report.State; {
	case r.Progress.CommittedAt.IsZero() && commitIndex >= 0 && !channel.Recent[commitIndex].IsRollback:
		r.Report.State, r.Report.EndedAt, r.Report.Position, r.Report.IsEndUnobserved = StateUnknown, r.Progress.UpdatedAt, channel.Recent[commitIndex].Position, true
	case r.Progress.CommittedAt.IsZero():
		r.Report.State, r.Report.EndedAt = StateAbandoned, now
	case r.Report.HasPlanFailed && state != StateFailed:
		r.Report.State, r.Report.EndedAt, r.Report.IsEndLate = StateFailed, now, r.Report.IsEndLate || gap > maxStepInterval
	case state == StateInProgress && gap <= maxStepInterval && r.hasPlanJustSucceeded(snapshot):
		r.Report.State, r.Report.EndedAt, r.Report.HasCompleted = StateCompleted, now, true
		r.Report.addBottleneck(r.Progress.Cause, r.Progress.CauseDetail, gap)
	case state == StateInProgress && slices.ContainsFunc(slices.Collect(maps.Values(r.Progress.Servers)), func(server *serverProgress) bool { return server.HasFailed }):
		r.Report.State, r.Report.EndedAt = StateFailed, now
	case (state == StateInProgress || state == StateStaged) && r.Report.IsEndUnobserved:
		r.Report.State, r.Report.EndedAt = StateUnknown, r.Progress.UpdatedAt
	case state == StateInProgress || state == StateStaged:
		r.Report.State, r.Report.EndedAt = StateSuperseded, now
	}
	r.close()
}

// ListReports returns the reports that isSelected accepts, newest first. isSelected
// sees only the fields that identify a rollout. The caller must not modify the results.
func (r *Recorder) ListReports(isSelected func(*Report) bool) []Report {
	reports := []Report{}
	for _, known := range slices.Backward(r.rollouts) {
		if isSelected(&known.Report) {
			reports = append(reports, known.buildReport())
		}
	}
	return reports
}

// IsInProgress reports whether the last Update found the rollout of release in channel unfinished.
func (r *Recorder) IsInProgress(channel string, release *record.Release) bool {
	key := rolloutKey{Channel: channel, RolloutID: fleetstatus.GetRolloutID(release)}
	return slices.ContainsFunc(r.rollouts, func(known *rollout) bool {
		return known.IsInRecord && known.Key == key && known.Report.State == StateInProgress
	})
}

// GetRackRate returns the peak rate, in bytes per second, of the slowest rack in
// the last rollout that was large enough to measure it, or 0.
func (r *Recorder) GetRackRate() int64 {
	for _, known := range slices.Backward(r.rollouts) {
		report := known.Report
		if report.State == StateInProgress {
			continue
		}
		if known.Progress != nil {
			report.Links = known.Progress.Traffic.buildLinks(report.SizeBytes)
			report.clearUnknownFields(known.Progress)
		}
		var rates []int64
		for _, link := range report.Links {
			if link.Kind == fleetstatus.LinkRackIngress && link.Copies >= minMeasuredCopies && link.PeakBytesPerSecond > 0 {
				rates = append(rates, link.PeakBytesPerSecond)
			}
		}
		if len(rates) > 0 {
			return slices.Min(rates)
		}
	}
	return 0
}

// TakeChanges returns, by ID, the encodings to save for Restore, and nil for those
// to delete. Unless isFinal is set, it returns a rollout whose state is unchanged
// only once per saveInterval.
func (r *Recorder) TakeChanges(now time.Time, isFinal bool) (map[int64][]byte, error) {
	changes := map[int64][]byte{}
	for _, id := range r.removedIDs {
		changes[id] = nil
	}
	r.removedIDs = nil
	for _, known := range r.rollouts {
		isDue := isFinal || known.Progress == nil || known.Report.State != known.savedState || now.Sub(known.savedAt) >= saveInterval
		if !known.isDirty || !isDue {
			continue
		}
		encoded, err := json.Marshal(known)
		if err != nil {
			return changes, fmt.Errorf("encode the report of release %q: %w", known.Report.Release, err)
		}
		changes[known.Report.ID], known.isDirty, known.savedAt, known.savedState = encoded, false, now, known.Report.State
	}
	return changes, nil
}

// MarkUnsaved makes TakeChanges return the rollout with id again.
func (r *Recorder) MarkUnsaved(id int64) {
	if index := slices.IndexFunc(r.rollouts, func(known *rollout) bool { return known.Report.ID == id }); index >= 0 {
		r.rollouts[index].isDirty = true
	}
}
