package rolloutreport

import (
	"cmp"
	"fmt"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/timeuse"
)

const (
	// A server is late if it finishes minDelay and minDelayShare of the rollout after the median one.
	minDelay      = time.Second
	minDelayShare = 0.03
	// A server has had more work if it has received moreWorkFactor times the typical bytes, and minMoreWorkShare of the release more.
	moreWorkFactor   = 1.5
	minMoreWorkShare = 0.1
	// Packet loss is the cause of lossTimeFactor times the time that was counted for it. A retransmitted probe looks like a queue, which stops that count for a second.
	lossTimeFactor = 5
)

// DelayCause is why a server was later than the median one.
type DelayCause string

// The values of DelayCause. It is empty for a server that was not late.
const (
	DelaySlowerMachine DelayCause = "slower_machine"
	DelayMoreWork      DelayCause = "more_work"
	DelayFault         DelayCause = "fault"
	DelayWaiting       DelayCause = "waiting"
)

// resource is a group of activities that one cause lengthens together.
type resource struct {
	cause      DelayCause
	activities []timeuse.Activity
	isNetwork  bool
}

var resources = []resource{
	{cause: DelaySlowerMachine, activities: []timeuse.Activity{timeuse.Computing, timeuse.WaitingForCore}},
	{cause: DelaySlowerMachine, activities: []timeuse.Activity{timeuse.Disk}},
	{cause: DelaySlowerMachine, activities: []timeuse.Activity{timeuse.WaitingForHook}},
	{cause: DelayFault, activities: []timeuse.Activity{timeuse.Paused, timeuse.Unreachable, timeuse.WaitingForSource}},
	{cause: DelayWaiting, activities: []timeuse.Activity{timeuse.WaitingForGrant, timeuse.WaitingForOperator, timeuse.WaitingForPublisher}},
	{cause: DelayWaiting, activities: []timeuse.Activity{timeuse.Importing, timeuse.Retransmitting, timeuse.Receiving, timeuse.Serving, timeuse.WaitingForPieces, timeuse.WaitingForLease}, isNetwork: true},
}

// baseline is the typical server: the mean of the faster half of those that are done.
type baseline struct {
	times         timeuse.Times
	receivedBytes int64
	// medianAt is the finish of the median server, and is zero without any. Another is late more than tolerance after that.
	medianAt  time.Time
	tolerance time.Duration
}

// computeBaseline takes the servers that are done, the last first.
func (p *progress) computeBaseline(doneNames []string, startedAt time.Time) (typical baseline) {
	faster := doneNames[len(doneNames)/2:]
	if len(faster) == 0 {
		return typical
	}
	for _, name := range faster {
		typical.times.Add(p.Servers[name].Times)
		typical.receivedBytes += p.Servers[name].ReceivedBytes
	}
	for activity := range typical.times {
		typical.times[activity] /= int64(len(faster))
	}
	typical.receivedBytes /= int64(len(faster))
	typical.medianAt = p.Servers[faster[0]].getFinishTime()
	typical.tolerance = max(minDelay, time.Duration(minDelayShare*float64(typical.medianAt.Sub(startedAt))))
	return typical
}

// findExcess returns the resource on which server has spent the most time beyond typical, and that time for each of its activities.
func findExcess(server *serverProgress, typical baseline) (found resource, excess timeuse.Times) {
	for _, candidate := range resources {
		var times timeuse.Times
		for _, activity := range candidate.activities {
			times[activity] = server.Times[activity] - typical.times[activity]
		}
		if times.Sum() > excess.Sum() {
			found, excess = candidate, times
		}
	}
	return found, excess
}

// explainDelay returns why server is late, or nothing if it is not.
func (p *progress) explainDelay(server *serverProgress, typical baseline) (DelayCause, string) {
	finishedAt := p.UpdatedAt
	if server.IsDone {
		finishedAt = server.getFinishTime()
	}
	found, excess := findExcess(server, typical)
	if typical.medianAt.IsZero() || finishedAt.Sub(typical.medianAt) < typical.tolerance || excess.Sum() == 0 || server.HasFailed {
		return "", ""
	}
	duration := FormatSeconds(float64(excess.Sum()) / 1000)
	detail := fmt.Sprintf("%s more %s", duration, excess.FindLongest().Describe().Text)
	addedBytes := float64(server.ReceivedBytes - typical.receivedBytes)
	switch {
	case found.cause != DelayFault && addedBytes > max((moreWorkFactor-1)*float64(typical.receivedBytes), minMoreWorkShare*float64(server.TotalBytes)):
		return DelayMoreWork, fmt.Sprintf("it received %s instead of %s", fleetstatus.FormatSize(server.ReceivedBytes), fleetstatus.FormatSize(typical.receivedBytes))
	case !found.isNetwork:
		return found.cause, detail
	case p.isBehindItsRack(server, typical.tolerance):
		return DelaySlowerMachine, fmt.Sprintf("its port: %s more on transfers, and its rack had the pieces sooner", duration)
	case lossTimeFactor*(p.findRackLossTime(server)-typical.times[timeuse.Retransmitting]) > excess.Sum():
		return DelayWaiting, fmt.Sprintf("packet loss on the path to its rack: %s more on transfers", duration)
	default:
		return DelayWaiting, fmt.Sprintf("its rack's uplink or the path to it: %s more on transfers", duration)
	}
}

// findRackLossTime returns the most milliseconds for which packet loss has limited one importer of server's rack.
func (p *progress) findRackLossTime(server *serverProgress) (milliseconds int64) {
	for _, peer := range p.Servers {
		if peer.Location == server.Location {
			milliseconds = max(milliseconds, peer.Times[timeuse.Retransmitting])
		}
	}
	return milliseconds
}

// isBehindItsRack reports whether a rack peer had the whole release more than tolerance before server.
func (p *progress) isBehindItsRack(server *serverProgress, tolerance time.Duration) bool {
	deadline := cmp.Or(server.DownloadedAt, p.UpdatedAt).Add(-tolerance)
	for _, peer := range p.Servers {
		if peer.Location == server.Location && !peer.DownloadedAt.IsZero() && peer.DownloadedAt.Before(deadline) {
			return true
		}
	}
	return false
}
