package rolloutreport

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
)

const (
	// maxStepInterval is the time between two snapshots above which the tracker was not running.
	maxStepInterval = 3 * time.Second
	// lateServerTimeout is how long a completed rollout waits for its absent servers to return.
	lateServerTimeout = 10 * time.Minute
	minSampleInterval = 250 * time.Millisecond
)

// progress is what the recorder needs until a rollout's report is final.
type progress struct {
	UpdatedAt time.Time `json:"updated_at"`
	// The times at which the release entered the record, was committed, and became
	// the release of every server. The last two are zero until then.
	AnnouncedAt time.Time `json:"announced_at"`
	CommittedAt time.Time `json:"committed_at,omitzero"`
	PromotedAt  time.Time `json:"promoted_at,omitzero"`

	Servers map[string]*serverProgress `json:"servers"`
	Traffic trafficProgress            `json:"traffic"`
	// IsBusy is set while the rollout waits for a server or for its commit.
	IsBusy         bool          `json:"is_busy"`
	IsDownloading  bool          `json:"is_downloading"`
	IsActivating   bool          `json:"is_activating"`
	BusyTime       time.Duration `json:"busy_time"`
	SampleInterval time.Duration `json:"sample_interval"`
	// VerifiedBytes is summed over ParticipantCount servers: those that are reachable or hold the release.
	VerifiedBytes    int64 `json:"verified_bytes"`
	ParticipantCount int   `json:"participant_count"`
	// Cause and CauseDetail are the bottleneck at UpdatedAt.
	Cause       Cause  `json:"cause"`
	CauseDetail string `json:"cause_detail"`
}

// update advances the open rollout by one snapshot, and reports whether its report has changed.
func (r *rollout) update(current *step) (isChanged bool) {
	state, report := r.Progress, &r.Report
	current.elapsed = max(current.now.Sub(state.UpdatedAt), 0)
	view := current.snapshot.DescribeRelease(current.channel, current.release)
	traffic := current.snapshot.FindTraffic(current.channel.Name, current.release)
	wasBusy, previousState, previousDoneCount := state.IsBusy, report.State, report.DoneCount
	r.accountElapsedTime(current.elapsed, traffic)
	r.updateRelease(current)
	counts := r.updateServers(current, view)

	state.UpdatedAt, state.IsDownloading, state.IsActivating = current.now, counts.downloading > 0, counts.activating > 0
	report.ServerCount, report.DoneCount, report.State = counts.total, counts.done, selectState(current, view, counts)
	if state.IsBusy = report.State == StateInProgress; state.IsBusy {
		state.Cause, state.CauseDetail = findBottleneck(current.snapshot, view, counts, traffic)
		report.EndedAt = time.Time{}
	} else if report.State != previousState || report.DoneCount != previousDoneCount {
		report.EndedAt = current.now
	}
	isChanged = wasBusy || state.IsBusy || report.State != previousState || report.DoneCount != previousDoneCount
	if isChanged {
		r.addSample(view, counts)
	}
	if report.State == StateCompleted && (counts.done == counts.total || current.now.Sub(report.EndedAt) > lateServerTimeout) {
		r.close()
		return true
	}
	return isChanged
}

// accountElapsedTime attributes elapsed to the conditions that the previous step found.
func (r *rollout) accountElapsedTime(elapsed time.Duration, traffic fleetstatus.ReleaseTraffic) {
	state := r.Progress
	var downloadTime time.Duration
	if state.IsBusy {
		state.BusyTime += elapsed
		if state.IsDownloading && state.Cause != CausePause {
			downloadTime = elapsed
		}
		if elapsed > maxStepInterval {
			r.Report.UnobservedSeconds += roundSeconds(elapsed)
		} else {
			r.Report.addBottleneck(state.Cause, state.CauseDetail, elapsed)
		}
	}
	state.Traffic.update(traffic, downloadTime)
}

func (r *Report) addBottleneck(cause Cause, detail string, duration time.Duration) {
	index := slices.IndexFunc(r.Bottlenecks, func(bottleneck Bottleneck) bool { return bottleneck.Cause == cause })
	if index < 0 {
		index, r.Bottlenecks = len(r.Bottlenecks), append(r.Bottlenecks, Bottleneck{Cause: cause})
	}
	r.Bottlenecks[index].Seconds += duration.Seconds()
	r.Bottlenecks[index].Detail = detail
}

func (r *rollout) updateRelease(current *step) {
	state, release := r.Progress, current.release
	r.Report.ManifestDigest, r.Report.SizeBytes, r.Report.Position = release.ManifestDigest.String(), release.SizeBytes, release.Position
	if state.CommittedAt.IsZero() && release != current.channel.Uploading {
		state.CommittedAt = current.now
	}
	if state.PromotedAt.IsZero() && release == current.channel.Active {
		state.PromotedAt = current.now
	}
}

func (r *rollout) updateServers(current *step, view *fleetstatus.Rollout) (counts serverCounts) {
	state := r.Progress
	previous := state.Servers
	state.Servers, state.VerifiedBytes, state.ParticipantCount = make(map[string]*serverProgress, len(previous)), 0, 0
	for index, node := range current.snapshot.ListServers(current.channel.Name) {
		// A server that is installed after the rollout is no part of it.
		if node.IsDuplicate || previous[node.Name] == nil && r.Report.State == StateCompleted {
			continue
		}
		server, described := cmp.Or(previous[node.Name], &serverProgress{}), &view.Fleet.Servers[index]
		reason := described.Reason
		if r.Report.State == StateCompleted {
			reason = "" // it would only age
		}
		server.update(current, node, reason, &counts)
		state.Servers[node.Name] = server
		if !server.DownloadedAt.IsZero() {
			state.VerifiedBytes, state.ParticipantCount = state.VerifiedBytes+current.release.SizeBytes, state.ParticipantCount+1
		} else if node.IsReachable {
			state.VerifiedBytes, state.ParticipantCount = state.VerifiedBytes+described.VerifiedBytes, state.ParticipantCount+1
		}
	}
	return counts
}

func selectState(current *step, view *fleetstatus.Rollout, counts serverCounts) State {
	isHalted := view.Condition.Kind == fleetstatus.ConditionHalted && counts.activating > 0
	switch {
	case current.release == current.channel.Uploading, counts.downloading > 0, counts.activating > 0 && !isHalted:
		return StateInProgress
	case counts.failed > 0 || isHalted:
		return StateFailed
	case counts.done == 0 && counts.total > 0:
		return StateInProgress
	case current.release == current.channel.Staged:
		return StateStaged
	default:
		return StateCompleted
	}
}

// addSample keeps the newest sample, and the earlier ones at least SampleInterval apart.
func (r *rollout) addSample(view *fleetstatus.Rollout, counts serverCounts) {
	state, samples := r.Progress, r.Report.Samples
	roundFraction := func(fraction float64) float64 { return math.Floor(fraction*1e4) / 1e4 }
	verified := computeRatio(float64(state.VerifiedBytes), float64(state.ParticipantCount)*float64(r.Report.SizeBytes))
	sample := Sample{
		BusySeconds: roundSeconds(state.BusyTime), VerifiedFraction: roundFraction(verified),
		SlowestRackFraction: roundFraction(view.Summary.LowestRackFraction),
		ActiveFraction:      roundFraction(computeRatio(float64(counts.activated), float64(counts.total))),
	}
	state.Traffic.fillSample(&sample)
	if count := len(samples); count >= 2 && samples[count-1].BusySeconds-samples[count-2].BusySeconds < state.SampleInterval.Seconds() {
		samples = samples[:count-1]
	}
	if len(samples) == maxSampleCount {
		for index := range maxSampleCount / 2 {
			samples[index] = samples[2*index]
		}
		samples, state.SampleInterval = samples[:maxSampleCount/2], time.Duration(float64(state.BusyTime)/(maxSampleCount/2))
	}
	samples = append(samples, sample)
	r.Report.Samples = samples
}

// close makes the report final.
func (r *rollout) close() { r.Report, r.Progress = r.buildReport(), nil }

// buildReport returns the report so far. It shares no mutable memory with an open rollout.
func (r *rollout) buildReport() Report {
	report, state := r.Report, r.Progress
	if state == nil {
		return report
	}
	report.DurationSeconds = computeSeconds(report.StartedAt, cmp.Or(report.EndedAt, state.UpdatedAt))
	report.Phases, report.Samples = r.buildPhases(), slices.Clone(report.Samples)
	report.Links = state.Traffic.buildLinks(report.SizeBytes)
	report.Bytes = state.Traffic.buildBytes(state.VerifiedBytes/int64(max(state.ParticipantCount, 1)), state.ParticipantCount)
	report.Bottlenecks = slices.SortedFunc(slices.Values(report.Bottlenecks), func(a, b Bottleneck) int { return cmp.Compare(b.Seconds, a.Seconds) })
	for index := range report.Bottlenecks {
		report.Bottlenecks[index].Seconds = math.Round(report.Bottlenecks[index].Seconds*1000) / 1000
	}
	if len(report.Bottlenecks) > 0 {
		report.LimitedBy = report.Bottlenecks[0].Cause
	}
	r.rankServers(&report)
	return report
}

// rankServers sets the fields of report that name servers.
func (r *rollout) rankServers(report *Report) {
	servers := r.Progress.Servers
	var done, unfinished []string
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		if servers[name].IsDone {
			done = append(done, name)
		} else {
			unfinished = append(unfinished, name)
		}
	}
	slices.SortStableFunc(unfinished, func(a, b string) int { return cmp.Compare(servers[a].VerifiedBytes, servers[b].VerifiedBytes) })
	report.UnfinishedServers, report.SlowestServers = append([]string{}, unfinished[:min(len(unfinished), maxNameCount)]...), []Server{}
	slices.SortStableFunc(done, func(a, b string) int { return servers[b].getFinishTime().Compare(servers[a].getFinishTime()) })
	buildServer := func(name string) Server { return servers[name].buildServer(name, report.StartedAt) }
	if len(done) > 0 {
		report.LastServer, report.MedianServer = new(buildServer(done[0])), new(buildServer(done[len(done)/2]))
	}
	// Servers that were down throughout must not hide every slow one.
	unfinishedCount := min(len(report.UnfinishedServers), max(maxSlowestCount/2, maxSlowestCount-len(done)))
	for _, name := range slices.Concat(report.UnfinishedServers[:unfinishedCount], done[:min(len(done), maxSlowestCount-unfinishedCount)]) {
		report.SlowestServers = append(report.SlowestServers, buildServer(name))
	}
}

func (r *rollout) buildPhases() []Phase {
	state := r.Progress
	var lastDownload, firstSwitch, lastActivation time.Time
	for _, server := range state.Servers {
		lastDownload, lastActivation = selectLater(lastDownload, server.DownloadedAt), selectLater(lastActivation, server.ActivatedAt)
		if firstSwitch.IsZero() || !server.SwitchedAt.IsZero() && server.SwitchedAt.Before(firstSwitch) {
			firstSwitch = server.SwitchedAt
		}
	}
	if state.IsDownloading {
		lastDownload = time.Time{}
	}
	if state.IsDownloading || state.IsActivating {
		lastActivation = time.Time{}
	}
	phases := []Phase{}
	addPhase := func(name PhaseName, start, end time.Time, isPresent bool) {
		if isPresent {
			duration := computeSeconds(start, cmp.Or(end, selectLater(start, cmp.Or(r.Report.EndedAt, state.UpdatedAt))))
			phases = append(phases, Phase{Name: name, StartedAt: start, EndedAt: end, DurationSeconds: duration})
		}
	}
	addPhase(PhasePreparation, r.Report.StartedAt, state.AnnouncedAt, !r.Report.StartedAt.Equal(state.AnnouncedAt))
	addPhase(PhaseUpload, state.AnnouncedAt, state.CommittedAt, !state.AnnouncedAt.Equal(state.CommittedAt))
	addPhase(PhaseDownload, state.AnnouncedAt, lastDownload, true)
	addPhase(PhaseStaged, state.CommittedAt, state.PromotedAt, !state.CommittedAt.Equal(state.PromotedAt))
	addPhase(PhaseActivation, firstSwitch, lastActivation, !firstSwitch.IsZero())
	return phases
}

func selectLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
