package rolloutreport

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/trackerpb"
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
	// VerifiedBytes is summed over ParticipantCount servers: those that are reachable or have reported progress.
	VerifiedBytes    int64 `json:"verified_bytes"`
	ParticipantCount int   `json:"participant_count"`
	// Absence describes the unfinished servers that are absent at UpdatedAt, of which there are AbsentCount.
	Absence     string `json:"absence,omitempty"`
	AbsentCount int    `json:"absent_count,omitempty"`
	// Cause and CauseDetail are the bottleneck at UpdatedAt.
	Cause       Cause  `json:"cause"`
	CauseDetail string `json:"cause_detail"`
	// IsCatchingUp is set if the bottleneck is the racks in RackDelays.
	IsCatchingUp bool                 `json:"is_catching_up,omitempty"`
	RackDelays   map[string]rackDelay `json:"rack_delays,omitempty"`
	// UnobservedBytes were verified by servers while they were unreachable, and UncountedBytes are missing from Traffic.
	UnobservedBytes int64 `json:"unobserved_bytes,omitempty"`
	UncountedBytes  int64 `json:"uncounted_bytes,omitempty"`
	// HasInterruptedDownload is set once a server has returned during its download. A crash loses the counts since its last report.
	HasInterruptedDownload bool `json:"has_interrupted_download,omitempty"`
	// HeadTimes is the sum of the servers' times when tailShare of them were done, or nil until then.
	HeadTimes *timeuse.Times `json:"head_times,omitempty"`

	// downloadActivity is the longest in the last reports of the servers that are downloading.
	downloadActivity *timeuse.Activity
	isLossLimited    bool // the imports of those servers
	isRestored       bool // until the first step of this process
}

// update advances the open rollout by one snapshot, and reports whether its report has changed.
func (r *rollout) update(current *step) (isChanged bool) {
	state, report := r.Progress, &r.Report
	current.elapsed = max(current.now.Sub(state.UpdatedAt), 0)
	current.isAfterGap, state.isRestored = current.elapsed > maxStepInterval || state.isRestored, false
	view := current.snapshot.DescribeRollout(current.channel, current.release)
	traffic := current.snapshot.FindTraffic(current.channel, current.release)
	wasBusy, previousState, previousDoneCount, previousEnd := state.IsBusy, report.State, report.DoneCount, report.EndedAt
	hasUnobservedProgress := state.countUnobservedProgress(view, traffic)
	if hasUnobservedProgress {
		state.Traffic.CheckpointTimes = nil // The backlog of a server's reports is no peak.
	}
	state.updateRackDelays(current, view)
	r.accountElapsedTime(current, view, traffic)
	r.updateRelease(current)
	counts := r.updateServers(current, view)

	state.UpdatedAt, state.IsDownloading, state.IsActivating = current.now, counts[fleetstatus.PhaseDownloading] > 0, counts[fleetstatus.PhaseActivating] > 0
	if report.State = selectState(current.role, counts); view.Plan != nil && view.Outcome == fleetstatus.OutcomeInProgress {
		report.State = StateInProgress // A plan outlasts its last hook, and the failures that it tolerates.
	}
	report.HasCompleted = report.HasCompleted || report.State == StateCompleted
	report.IsEndUnobserved = 2*view.StateCounts[fleetstatus.StateUnreachable] > len(view.Servers)
	// The time since a failure is part of the rollout only if that continues.
	if previousState == StateFailed && report.State != StateFailed {
		report.addBottleneck(CauseFailure, state.CauseDetail, current.now.Sub(report.EndedAt))
	} else if report.State == StateFailed {
		state.CauseDetail = view.Condition.Detail
	}
	if state.IsBusy = report.State == StateInProgress; state.IsBusy {
		state.Cause, state.CauseDetail = state.findBottleneck(current, view, counts)
		report.EndedAt = time.Time{}
	} else if report.State != previousState || report.DoneCount > previousDoneCount {
		report.EndedAt = current.now
	}
	isChanged = wasBusy || state.IsBusy || report.State != previousState || report.DoneCount != previousDoneCount
	if isChanged {
		var unobservedTime time.Duration
		if !wasBusy && current.elapsed > maxStepInterval {
			unobservedTime = current.elapsed
		}
		report.UnobservedSeconds += roundSeconds(unobservedTime)
		if (previousState == StateCompleted || previousState == StateStaged) && counts[fleetstatus.PhaseUnavailable] < state.AbsentCount {
			r.accountAbsence(max(current.now.Sub(previousEnd)-unobservedTime, 0))
		}
		r.addSample(counts[fleetstatus.PhaseActive], hasUnobservedProgress || current.isAfterGap || current.isResuming)
	}
	state.Absence, state.AbsentCount = describeAbsence(view), counts[fleetstatus.PhaseUnavailable]
	if report.State == StateCompleted && (report.DoneCount+counts[fleetstatus.PhaseCordoned]+counts[fleetstatus.PhaseSkipped] >= report.ServerCount || current.now.Sub(report.EndedAt) > lateServerTimeout) {
		r.close()
		return true
	}
	return isChanged
}

// accountElapsedTime attributes elapsed to the conditions that the previous step found.
func (r *rollout) accountElapsedTime(current *step, view *fleetstatus.Rollout, traffic *trackerpb.ReleaseTraffic) {
	state, elapsed := r.Progress, current.elapsed
	var downloadTime time.Duration
	if state.IsBusy {
		state.BusyTime += elapsed
		if state.IsDownloading && state.Cause != CausePause {
			downloadTime = elapsed
		}
		if current.isAfterGap || state.Cause == causeUnknown {
			r.Report.UnobservedSeconds += roundSeconds(elapsed)
		} else {
			r.Report.addBottleneck(state.Cause, state.CauseDetail, elapsed)
		}
	}
	state.Traffic.update(traffic, view.Links, downloadTime)
}

// accountAbsence extends a rollout that had ended without its absent servers by waitTime, after which one has returned.
func (r *rollout) accountAbsence(waitTime time.Duration) {
	r.Report.addBottleneck(CauseStall, r.Progress.Absence, waitTime)
	r.Progress.BusyTime += waitTime
	if count := len(r.Report.Samples); count > 0 {
		unchanged := r.Report.Samples[count-1]
		unchanged.BusySeconds = roundSeconds(r.Progress.BusyTime)
		r.appendSample(unchanged)
	}
}

// addBottleneck keeps the details of one cause apart, such as two caps or two racks. Those of a stall or a failure
// quote running counts, so they are compared without their digits. Past maxBottleneckCount, details are dropped.
func (r *Report) addBottleneck(cause Cause, detail string, duration time.Duration) {
	isSame := func(other Bottleneck) bool {
		hasCounts := cause == CauseStall || cause == CauseFailure
		return other.Cause == cause && (other.Detail == detail || cause == CauseOtherTraffic || hasCounts && fleetstatus.RemoveDigits(other.Detail) == fleetstatus.RemoveDigits(detail))
	}
	if len(r.Bottlenecks) >= maxBottleneckCount && !slices.ContainsFunc(r.Bottlenecks, isSame) {
		detail = "various"
	}
	index := slices.IndexFunc(r.Bottlenecks, isSame)
	if index < 0 {
		index, r.Bottlenecks = len(r.Bottlenecks), append(r.Bottlenecks, Bottleneck{Cause: cause})
	}
	r.Bottlenecks[index].Seconds += duration.Seconds()
	if cause != CauseOtherTraffic || len(detail) >= len(r.Bottlenecks[index].Detail) { // The links change by the second, so the longest list stays.
		r.Bottlenecks[index].Detail = detail
	}
}

func (r *rollout) updateRelease(current *step) {
	state, release := r.Progress, current.release
	r.Report.ManifestDigest, r.Report.SizeBytes, r.Report.Position = release.ManifestDigest.String(), release.SizeBytes, release.Position
	if state.CommittedAt.IsZero() && current.role != fleetstatus.RoleUpload {
		state.CommittedAt = current.now
	}
	if state.PromotedAt.IsZero() && current.role == fleetstatus.RoleActive {
		state.PromotedAt = current.now
	}
}

// updateServers returns the number of the rollout's servers in each phase.
func (r *rollout) updateServers(current *step, view *fleetstatus.Rollout) map[fleetstatus.Phase]int {
	state, counts := r.Progress, map[fleetstatus.Phase]int{}
	previous, lateCount, excusedCount := state.Servers, 0, 0
	var downloadTimes timeuse.Times
	state.Servers, state.VerifiedBytes, state.ParticipantCount, r.Report.DoneCount = make(map[string]*serverProgress, len(previous)), 0, 0, 0
	for _, node := range view.Servers {
		if node.IsDuplicate || previous[node.Name] == nil && !r.admitsServer(current, node) {
			continue
		}
		server := cmp.Or(previous[node.Name], &serverProgress{})
		if growth := server.addCounters(current, node); node.Phase == fleetstatus.PhaseDownloading {
			downloadTimes.Add(growth)
		}
		if server.update(current, node, view.IsPaused); server.IsExcused && !server.IsDone {
			excusedCount++
		}
		state.Servers[node.Name] = server
		phase := node.Phase
		if server.IsCleared = server.IsCleared || phase == fleetstatus.PhaseCleared; server.IsCleared && !node.IsCordoned && r.Report.State == StateCompleted {
			phase = fleetstatus.PhaseCleared // its retry cannot undo the completion
		}
		if server.IsDone {
			if r.Report.DoneCount++; !server.ActivatedAt.IsZero() {
				phase = fleetstatus.PhaseActive // a later restart or repair is no part of the rollout either
			} else if isRestartPhase(phase) {
				phase = fleetstatus.PhaseHeld
			}
		}
		if counts[phase]++; server.IsDone && server.IsFinishLate {
			lateCount++
		}
		if node.Source.IsReachable || !server.DownloadedAt.IsZero() || server.VerifiedBytes > 0 {
			state.VerifiedBytes, state.ParticipantCount = state.VerifiedBytes+server.getHeldBytes(), state.ParticipantCount+1
		}
	}
	r.keepDepartedServers(current, previous, counts)
	r.Report.ServerCount, r.Report.ActivatedCount = len(state.Servers), counts[fleetstatus.PhaseActive]
	r.Report.FailedCount = counts[fleetstatus.PhaseFailed] + counts[fleetstatus.PhaseCleared]
	if current.release.HasVariants() {
		r.Report.SizeBytes, r.Report.TotalSizeBytes = cmp.Or(computeMeanSize(view.Servers), r.Report.SizeBytes), current.release.SizeBytes
	}
	if state.HeadTimes == nil && r.Report.DoneCount >= computeRank(tailShare, len(state.Servers)-excusedCount) {
		state.HeadTimes = new(state.sumTimes())
	}
	if activity := downloadTimes.FindLongest(); activity != timeuse.Idle {
		state.downloadActivity, state.isLossLimited = &activity, lossTimeFactor*downloadTimes[timeuse.Retransmitting] > downloadTimes[timeuse.Importing]
	}
	r.Report.IsEndLate = 2*lateCount > len(state.Servers)
	return counts
}

func (r *rollout) hasStagingEnded(current *step) bool {
	return r.Report.State == StateStaged && current.role == fleetstatus.RoleStaged
}

// admitsServer reports whether a server that joins now is part of the rollout. After the staging, only a canary is.
func (r *rollout) admitsServer(current *step, node *fleetstatus.Node) bool {
	return r.Report.State != StateCompleted && (!r.hasStagingEnded(current) || node.IsSwitched)
}

// keepDepartedServers counts each server of previous that has left the fleet after the staging, as an ephemeral one does for a restart.
func (r *rollout) keepDepartedServers(current *step, previous map[string]*serverProgress, counts map[fleetstatus.Phase]int) {
	if !r.hasStagingEnded(current) {
		return
	}
	state := r.Progress
	for name, server := range previous {
		if server.IsDone && state.Servers[name] == nil {
			state.Servers[name], state.VerifiedBytes = server, state.VerifiedBytes+server.getHeldBytes()
			state.ParticipantCount++
			r.Report.DoneCount++
			counts[fleetstatus.PhaseHeld]++
		}
	}
}

// computeMeanSize returns the mean size of the variants that servers select, or zero.
func computeMeanSize(servers []*fleetstatus.Node) int64 {
	var totalBytes, serverCount int64
	for _, server := range servers {
		if server.Variant != "" {
			totalBytes, serverCount = totalBytes+server.TotalBytes, serverCount+1
		}
	}
	return totalBytes / max(serverCount, 1)
}

func selectState(role fleetstatus.Role, counts map[fleetstatus.Phase]int) State {
	if len(counts) == 0 {
		counts = map[fleetstatus.Phase]int{fleetstatus.PhaseHeld: 1} // without servers, a report ends with the commit
	}
	return map[fleetstatus.Outcome]State{
		fleetstatus.OutcomeInProgress: StateInProgress, fleetstatus.OutcomeStaged: StateStaged,
		fleetstatus.OutcomeSucceeded: StateCompleted, fleetstatus.OutcomeFailed: StateFailed,
	}[fleetstatus.SelectOutcome(role, counts)]
}

// computeFractions returns the verified share of all servers, and that of the median server in the rack where it is lowest.
// An unreachable server counts with its last report.
func (p *progress) computeFractions() (verified, slowestRack float64) {
	var totalBytes int64
	rackFractions := map[string][]float64{}
	for _, server := range p.Servers {
		fraction := computeRatio(float64(server.getHeldBytes()), float64(server.TotalBytes))
		if server.TotalBytes == 0 && !server.DownloadedAt.IsZero() {
			fraction = 1
		}
		totalBytes, rackFractions[server.Location] = totalBytes+server.TotalBytes, append(rackFractions[server.Location], fraction)
	}
	slowestRack = 1
	for _, fractions := range rackFractions {
		slices.Sort(fractions)
		slowestRack = min(slowestRack, fractions[len(fractions)/2])
	}
	return min(computeRatio(float64(p.VerifiedBytes), float64(totalBytes)), 1), slowestRack
}

func (r *rollout) addSample(activeCount int, isAfterGap bool) {
	state := r.Progress
	if state.ParticipantCount == 0 { // No server's progress is known.
		return
	}
	roundFraction := func(fraction float64) float64 { return math.Floor(fraction*1e4) / 1e4 }
	verified, slowestRack := state.computeFractions()
	sample := Sample{
		BusySeconds: roundSeconds(state.BusyTime), VerifiedFraction: roundFraction(verified), IsAfterGap: isAfterGap,
		SlowestRackFraction: roundFraction(slowestRack),
		ActiveFraction:      roundFraction(computeRatio(float64(activeCount), float64(r.Report.ServerCount))),
	}
	state.Traffic.fillSample(&sample)
	r.appendSample(sample)
}

// appendSample keeps the newest sample, and the earlier ones at least SampleInterval apart. It also keeps the one before a long wait.
func (r *rollout) appendSample(sample Sample) {
	state, samples := r.Progress, r.Report.Samples
	if count := len(samples); count >= 2 && samples[count-1].BusySeconds-samples[count-2].BusySeconds < state.SampleInterval.Seconds() &&
		sample.BusySeconds-samples[count-1].BusySeconds <= max(maxStepInterval, state.SampleInterval).Seconds() {
		sample.IsAfterGap, samples = sample.IsAfterGap || samples[count-1].IsAfterGap, samples[:count-1]
	}
	if len(samples) == maxSampleCount {
		sample.IsAfterGap = sample.IsAfterGap || samples[maxSampleCount-1].IsAfterGap
		for index := 1; index < maxSampleCount/2; index++ {
			kept := samples[2*index]
			kept.IsAfterGap = kept.IsAfterGap || samples[2*index-1].IsAfterGap
			samples[index] = kept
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
	report.Bytes = new(state.Traffic.buildBytes(state.VerifiedBytes, state.estimateUncountedBytes(), state.ParticipantCount))
	report.Limit = state.Traffic.buildLimit(&report)
	report.TimeUse = listTimeUses(*cmp.Or(state.HeadTimes, new(state.sumTimes())), len(state.Servers))
	causeSeconds := report.sumCauseSeconds()
	report.Bottlenecks = slices.SortedFunc(slices.Values(report.Bottlenecks), func(a, b Bottleneck) int {
		return cmp.Or(cmp.Compare(causeSeconds[b.Cause], causeSeconds[a.Cause]), cmp.Compare(a.Cause, b.Cause), cmp.Compare(b.Seconds, a.Seconds))
	})
	for index := range report.Bottlenecks {
		report.Bottlenecks[index].Seconds = math.Round(report.Bottlenecks[index].Seconds*1000) / 1000
	}
	if len(report.Bottlenecks) > 0 {
		report.LimitedBy = report.Bottlenecks[0].Cause
	}
	report.clearUnknownFields(state)
	r.rankServers(&report)
	return report
}

// rankServers sets the fields of report that name servers.
func (r *rollout) rankServers(report *Report) {
	servers := r.Progress.Servers
	var done, unfinished, failed []string
	for _, name := range slices.Sorted(maps.Keys(servers)) {
		switch server := servers[name]; {
		case server.IsDone:
			done = append(done, name)
		case server.HasFailed:
			failed = append(failed, name)
		default:
			unfinished = append(unfinished, name)
		}
	}
	slices.SortStableFunc(unfinished, func(a, b string) int { return cmp.Compare(servers[a].VerifiedBytes, servers[b].VerifiedBytes) })
	unfinished = append(failed, unfinished...)
	report.UnfinishedServers, report.SlowestServers = append([]string{}, unfinished[:min(len(unfinished), maxNameCount)]...), []Server{}
	slices.SortStableFunc(done, func(a, b string) int { return servers[b].getFinishTime().Compare(servers[a].getFinishTime()) })
	typical := r.Progress.computeBaseline(done, report.StartedAt)
	buildServer := func(name string) Server {
		server := servers[name].buildServer(name, report.StartedAt, r.Progress.BusyTime)
		server.DelayCause, server.DelayDetail = r.Progress.explainDelay(servers[name], typical)
		return server
	}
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
	events := map[PhaseName]func(*serverProgress) time.Time{
		PhaseDownload:   func(server *serverProgress) time.Time { return server.DownloadedAt },
		PhaseActivation: func(server *serverProgress) time.Time { return server.ActivatedAt },
	}
	for index := range phases {
		if phase := &phases[index]; events[phase.Name] != nil {
			phase.HalfSeconds, phase.NinetyPercentSeconds, phase.LastSeconds = state.computeQuantiles(r.Report.StartedAt, events[phase.Name])
		}
	}
	return phases
}

func selectLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
