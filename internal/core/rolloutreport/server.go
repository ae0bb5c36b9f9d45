package rolloutreport

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

const (
	// maxReasonCount and maxReasonSize limit the reasons that are timed for each server.
	maxReasonCount = 4
	maxReasonSize  = 200
)

// serverProgress is the course of one server so far. Its times are zero until the event.
type serverProgress struct {
	Location      string        `json:"location"`
	DownloadedAt  time.Time     `json:"downloaded_at,omitzero"`
	SwitchedAt    time.Time     `json:"switched_at,omitzero"`
	ActivatedAt   time.Time     `json:"activated_at,omitzero"`
	VerifiedBytes int64         `json:"verified_bytes"`
	IsDone        bool          `json:"is_done,omitempty"`
	Reasons       []timedReason `json:"reasons,omitempty"` // the latest last
}

type timedReason struct {
	Text     string        `json:"text"`
	Duration time.Duration `json:"duration"`
}

// serverCounts classifies the servers of a rollout at one moment.
type serverCounts struct {
	// Of the servers that are not absent.
	downloading, holding, activating, failed int
	// Of all servers.
	activated, done, total int
}

// update applies the node's last report, and adds the server to counts.
func (p *serverProgress) update(step *step, node *fleetstatus.NodeStatus, reason string, counts *serverCounts) {
	local := cmp.Or(node.Report.FindChannel(step.channel.Name), &fleetstatus.ChannelReport{})
	replica := cmp.Or(local.FindRelease(step.release.ManifestDigest), &fleetstatus.ReleaseReport{})
	isSelected := step.channel.SelectRelease(node.Member) == step.release
	isSwitched := isSelected && local.HasSwitchedTo(step.release)
	hasFailed := isSwitched && local.HookState == fleetstatus.HookFailed
	markEvent := func(at *time.Time, hasHappened bool) {
		if at.IsZero() && hasHappened {
			*at = step.now
		}
	}
	markEvent(&p.DownloadedAt, replica.State == fleetstatus.StateStaged)
	markEvent(&p.SwitchedAt, isSwitched)
	markEvent(&p.ActivatedAt, isSwitched && !hasFailed && !local.HookState.IsUnfinished())
	p.Location, p.VerifiedBytes = node.String(), replica.VerifiedBytes
	p.IsDone = !p.ActivatedAt.IsZero() || !isSelected && !p.DownloadedAt.IsZero() && step.release != step.channel.Uploading

	counts.total++
	if !p.ActivatedAt.IsZero() {
		counts.activated++
	}
	if p.IsDone {
		counts.done++
	} else if reason != "" {
		p.addReason(reason, step.elapsed)
	}
	switch {
	case hasFailed && !p.IsDone:
		counts.failed++
	case step.snapshot.IsAbsent(node):
	case p.DownloadedAt.IsZero() && !p.IsDone:
		counts.downloading++
	default:
		if counts.holding++; isSelected && !p.IsDone {
			counts.activating++
		}
	}
}

// addReason counts reasons that differ only in their numbers as one.
func (p *serverProgress) addReason(text string, duration time.Duration) {
	added := timedReason{Text: strings.ToValidUTF8(text[:min(len(text), maxReasonSize)], ""), Duration: duration}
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

// getFinishTime returns when a server that is done became so.
func (p *serverProgress) getFinishTime() time.Time {
	if p.ActivatedAt.IsZero() {
		return p.DownloadedAt
	}
	return p.ActivatedAt
}

func (p *serverProgress) buildServer(name string, startedAt time.Time) Server {
	server := Server{
		Name: name, Location: p.Location, IsDone: p.IsDone,
		DownloadedSeconds: computeSeconds(startedAt, p.DownloadedAt), ActivatedSeconds: computeSeconds(startedAt, p.ActivatedAt),
	}
	switch {
	case len(p.Reasons) == 0:
	case p.IsDone:
		server.Reason = slices.MaxFunc(p.Reasons, compareDurations).Text
	default:
		server.Reason = p.Reasons[len(p.Reasons)-1].Text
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
	channel  *fleetstatus.Channel
	release  *record.Release // in channel
	now      time.Time
	elapsed  time.Duration // since the previous step
}
