package rolloutreport

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
)

const (
	// maxReasonCount and maxReasonSize limit the reasons that are timed for each server.
	maxReasonCount = 4
	maxReasonSize  = 200
	// A server that is done is given a reason only if that lasted longer than its report
	// interval, and for minReasonShare of the time in which the rollout had work.
	minReasonDuration = 2 * time.Second
	minReasonShare    = 0.1
)

// serverProgress is the course of one server so far. Its times are zero until the event.
type serverProgress struct {
	Location      string        `json:"location"`
	DownloadedAt  time.Time     `json:"downloaded_at,omitzero"`
	SwitchedAt    time.Time     `json:"switched_at,omitzero"`
	ActivatedAt   time.Time     `json:"activated_at,omitzero"`
	VerifiedBytes int64         `json:"verified_bytes"`
	TotalBytes    int64         `json:"total_bytes,omitempty"`
	IsDone        bool          `json:"is_done,omitempty"`
	HasFailed     bool          `json:"has_failed,omitempty"`
	Reason        string        `json:"reason,omitempty"` // at the last step
	Reasons       []timedReason `json:"reasons,omitempty"`
	// IsUnreachable describes the last step. IsFinishLate is set if the server finished while the tracker could not see it.
	IsUnreachable bool `json:"is_unreachable,omitempty"`
	IsFinishLate  bool `json:"is_finish_late,omitempty"`
	// IsReopening is set while VerifiedBytes is that of an earlier report, since the last has none.
	IsReopening bool `json:"is_reopening,omitempty"`
	// IsCleared is set once clear-halt has excused a failure of the server.
	IsCleared bool `json:"is_cleared,omitempty"`
	// IsExcused is set while the rollout does not wait for the server, since that is absent or cordoned.
	IsExcused bool `json:"is_excused,omitempty"`
	// Times and ReceivedBytes count until the server is done. UnexplainedMilliseconds is the part of its unreachable time that it may yet report.
	Times                   timeuse.Times `json:"times,omitzero"`
	ReceivedBytes           int64         `json:"received_bytes,omitempty"`
	UnexplainedMilliseconds int64         `json:"unexplained_milliseconds,omitempty"`

	counters *counters // of the previous step of this process, or nil
}

type timedReason struct {
	Text     string        `json:"text"`
	Duration time.Duration `json:"duration"`
}

// update attributes the time since the previous step to the reason of that step, and then applies node.
func (p *serverProgress) update(current *step, node *fleetstatus.Node, isPaused bool) {
	if p.Reason != "" && !p.IsDone && current.elapsed <= maxStepInterval {
		p.addReason(p.Reason, current.elapsed)
	}
	markEvent := func(at *time.Time, hasHappened bool) {
		if at.IsZero() && hasHappened {
			*at = current.now
		}
	}
	previousFinishTime := p.getFinishTime()
	markEvent(&p.DownloadedAt, node.IsHeld)
	markEvent(&p.SwitchedAt, node.IsSwitched)
	markEvent(&p.ActivatedAt, node.Phase == fleetstatus.PhaseActive)
	if !p.getFinishTime().Equal(previousFinishTime) {
		p.IsFinishLate = p.IsUnreachable || current.isResuming || current.elapsed > maxStepInterval
	}
	p.IsUnreachable, p.IsExcused = !node.Source.IsReachable, node.Phase == fleetstatus.PhaseUnavailable || node.IsCordoned
	p.Location, p.TotalBytes, p.HasFailed = node.Source.String(), node.TotalBytes, node.HasFailed
	// A restarted agent reports no bytes until it has opened the release.
	if p.IsReopening = node.VerifiedBytes == 0 && p.VerifiedBytes > 0; !p.IsReopening {
		p.VerifiedBytes = node.VerifiedBytes
	}
	wasStaged := p.IsDone && current.role == fleetstatus.RoleStaged && (node.IsCordoned || isRestartPhase(node.Phase))
	p.IsDone = (!p.ActivatedAt.IsZero() || wasStaged || node.Phase == fleetstatus.PhaseHeld && current.role != fleetstatus.RoleUpload) && !node.HasFailed
	switch {
	case p.HasFailed && node.HookState == fleetstatus.HookFailed:
		p.Reason = cmp.Or(node.Delay, node.Reason)
	case !node.Source.IsReachable || node.IsCordoned:
		p.Reason = node.Reason
	case isPaused:
		p.Reason = "" // a pause delays the rollout, not one server
	default:
		p.Reason = node.Delay
	}
	p.Reason = strings.ToValidUTF8(p.Reason[:min(len(p.Reason), maxReasonSize)], "")
}

// isRestartPhase reports whether a server passes through phase while it is stopped, or reopens a staged release.
func isRestartPhase(phase fleetstatus.Phase) bool {
	return phase == fleetstatus.PhaseUnavailable || phase == fleetstatus.PhaseDownloading
}

// addReason counts reasons that differ only in their numbers as one.
func (p *serverProgress) addReason(text string, duration time.Duration) {
	added := timedReason{Text: text, Duration: duration}
	key := fleetstatus.RemoveDigits(added.Text)
	index := slices.IndexFunc(p.Reasons, func(reason timedReason) bool { return fleetstatus.RemoveDigits(reason.Text) == key })
	if index >= 0 {
		added.Duration += p.Reasons[index].Duration
	} else if len(p.Reasons) == maxReasonCount {
		index = slices.Index(p.Reasons, slices.MinFunc(p.Reasons, compareDurations))
	}
	if index >= 0 {
		p.Reasons = slices.Delete(p.Reasons, index, index+1)
	}
	p.Reasons = append(p.Reasons, added)
}

func compareDurations(a, b timedReason) int { return cmp.Compare(a.Duration, b.Duration) }

// getHeldBytes returns the progress of the server at its last report. A repair after the download does not reduce it.
func (p *serverProgress) getHeldBytes() int64 {
	if p.DownloadedAt.IsZero() {
		return p.VerifiedBytes
	}
	return p.TotalBytes
}

// getFinishTime returns when a server that is done became so.
func (p *serverProgress) getFinishTime() time.Time {
	if p.ActivatedAt.IsZero() {
		return p.DownloadedAt
	}
	return p.ActivatedAt
}

func (p *serverProgress) buildServer(name string, startedAt time.Time, busyTime time.Duration) Server {
	server := Server{
		Name: name, Location: p.Location, IsDone: p.IsDone, HasFailed: p.HasFailed,
		DownloadedSeconds: computeSeconds(startedAt, p.DownloadedAt), ActivatedSeconds: computeSeconds(startedAt, p.ActivatedAt),
		TimeUse: listTimeUses(p.Times, 1),
	}
	if !p.IsDone {
		server.Reason = p.Reason
	} else if len(p.Reasons) > 0 {
		longest := slices.MaxFunc(p.Reasons, compareDurations)
		if longest.Duration > minReasonDuration && longest.Duration.Seconds() >= minReasonShare*busyTime.Seconds() {
			server.Reason = longest.Text
		}
	}
	return server
}

// computeSeconds returns 0 if end is zero, and otherwise at least a millisecond.
func computeSeconds(start, end time.Time) float64 {
	if end.IsZero() {
		return 0
	}
	return roundSeconds(max(end.Sub(start), time.Millisecond))
}

func roundSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }

// step is one snapshot, as it concerns one rollout.
type step struct {
	snapshot *fleetstatus.Snapshot
	channel  string
	role     fleetstatus.Role
	release  *record.Release // in channel
	now      time.Time
	elapsed  time.Duration // since the previous step
	// isResuming is set while the servers' reports may describe a time in which the tracker was paused.
	isResuming bool
	// isAfterGap is set if the tracker was stopped or paused since the previous step.
	isAfterGap bool
}
