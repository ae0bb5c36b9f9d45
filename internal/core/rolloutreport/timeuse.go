package rolloutreport

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/timeuse"
)

// tailShare is the share of the servers after whose finish the tail begins.
const tailShare = 0.9

// TimeUse is the time of one activity.
type TimeUse struct {
	Kind     timeuse.Kind `json:"kind"`
	Activity string       `json:"activity"`
	// Seconds is the mean over the servers, in Report.TimeUse.
	Seconds float64 `json:"seconds"`
	Share   float64 `json:"share"`
	Detail  string  `json:"detail"`
}

// counters are the cumulative values of one report of a server.
type counters struct {
	times           timeuse.Times
	downloadedBytes int64
}

// addCounters adds what the server has reported since the previous step, and returns those times.
func (p *serverProgress) addCounters(current *step, node *fleetstatus.Node) (growth timeuse.Times) {
	previous, next := p.counters, counters{node.Source.Report.Times, node.DownloadedBytes}
	if p.counters = &next; previous == nil || p.IsDone {
		return growth
	}
	if growth = next.times.Subtract(previous.times); next.downloadedBytes < previous.downloadedBytes {
		previous.downloadedBytes = 0
	}
	if p.IsUnreachable && !current.isAfterGap {
		p.Times[timeuse.Unreachable] += current.elapsed.Milliseconds()
		p.UnexplainedMilliseconds += current.elapsed.Milliseconds()
	}
	// A server that was paused, or cut off only from the trackers, reports that time on its return.
	explained := min(p.UnexplainedMilliseconds, growth.Sum())
	p.Times[timeuse.Unreachable] -= explained
	if p.UnexplainedMilliseconds -= explained; node.Source.IsReachable && growth.Sum() > 0 {
		p.UnexplainedMilliseconds = 0
	}
	p.Times.Add(growth)
	p.ReceivedBytes += next.downloadedBytes - previous.downloadedBytes
	return growth
}

func (p *progress) sumTimes() (times timeuse.Times) {
	for _, server := range p.Servers {
		times.Add(server.Times)
	}
	return times
}

// listTimeUses returns the activities that have any of times, which are summed over serverCount servers, by kind and then longest first.
func listTimeUses(times timeuse.Times, serverCount int) []TimeUse {
	uses := []TimeUse{}
	for activity, milliseconds := range times {
		if described := timeuse.Activity(activity).Describe(); milliseconds > 0 {
			uses = append(uses, TimeUse{
				Kind: described.Kind, Activity: described.Name, Detail: described.Text,
				Seconds: float64(milliseconds/int64(serverCount)) / 1000, Share: math.Round(float64(milliseconds)/float64(times.Sum())*1e4) / 1e4,
			})
		}
	}
	slices.SortStableFunc(uses, func(a, b TimeUse) int {
		return cmp.Or(cmp.Compare(slices.Index(timeuse.Kinds, a.Kind), slices.Index(timeuse.Kinds, b.Kind)), cmp.Compare(b.Share, a.Share))
	})
	return uses
}

// computeQuantiles returns the seconds from start until half, tailShare and all of the servers had reached the event of getTime. Each is 0 until then.
// It omits the cordoned and absent servers that have not.
func (p *progress) computeQuantiles(start time.Time, getTime func(*serverProgress) time.Time) (half, mostServers, last float64) {
	var seconds []float64
	serverCount := 0
	for _, server := range p.Servers {
		if at := getTime(server); !at.IsZero() {
			seconds, serverCount = append(seconds, computeSeconds(start, at)), serverCount+1
		} else if !server.IsExcused {
			serverCount++
		}
	}
	slices.Sort(seconds)
	getQuantile := func(share float64) float64 {
		if rank := computeRank(share, serverCount); rank <= len(seconds) {
			return seconds[rank-1]
		}
		return 0
	}
	return getQuantile(0.5), getQuantile(tailShare), getQuantile(1)
}

// computeRank returns the least positive number of servers that is share of serverCount.
func computeRank(share float64, serverCount int) int {
	return max(int(math.Ceil(share*float64(serverCount))), 1)
}
