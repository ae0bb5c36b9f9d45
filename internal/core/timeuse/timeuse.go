// Package timeuse divides a server's time among exclusive activities. Each agent samples its own, and reports the sums.
package timeuse

import "time"

// Activity is what a server with an unfinished release does at one moment. The values are sent and stored, so new ones go last.
type Activity int

// The values of Activity.
const (
	// Idle is not counted.
	Idle Activity = iota - 1
	Computing
	Disk
	Importing
	Receiving
	Serving
	WaitingForPieces
	WaitingForLease
	WaitingForSource
	WaitingForPublisher
	WaitingForGrant
	WaitingForHook
	WaitingForOperator
	WaitingForCore
	Paused
	// Unreachable is counted by the trackers.
	Unreachable
	// Retransmitting replaces Importing while packet loss is the limit.
	Retransmitting

	ActivityCount = int(iota - 1)
)

// Kind is a group of activities.
type Kind string

// The values of Kind.
const (
	KindComputing Kind = "computing"
	KindSending   Kind = "sending"
	KindDisk      Kind = "disk"
	KindWaiting   Kind = "waiting"
)

// Kinds lists every Kind in display order.
var Kinds = []Kind{KindComputing, KindSending, KindDisk, KindWaiting}

// Description names an Activity. Text continues a sentence about a server.
type Description struct {
	Name string
	Kind Kind
	Text string
}

var descriptions = [ActivityCount]Description{
	Computing:           {"cpu", KindComputing, "using its cores"},
	Disk:                {"disk", KindDisk, "writing, copying or rereading files"},
	Importing:           {"import", KindSending, "receiving from outside its rack"},
	Retransmitting:      {"loss", KindSending, "receiving from outside its rack, limited by packet loss"},
	Receiving:           {"receive", KindSending, "receiving from its rack"},
	Serving:             {"serve", KindSending, "only sending to its peers"},
	WaitingForPieces:    {"pieces", KindWaiting, "waiting for pieces to reach its rack"},
	WaitingForLease:     {"lease", KindWaiting, "waiting for a lease"},
	WaitingForSource:    {"source", KindWaiting, "without a reachable scheduler or holder"},
	WaitingForPublisher: {"publisher", KindWaiting, "waiting for hashes, the manifest or the commit"},
	WaitingForGrant:     {"grant", KindWaiting, "waiting for a grant or a confirmation"},
	WaitingForHook:      {"hook", KindWaiting, "running hooks and health checks"},
	WaitingForOperator:  {"operator", KindWaiting, "held by a pause, cordon, halt or step"},
	WaitingForCore:      {"core", KindWaiting, "waiting for a core, or throttled"},
	Paused:              {"paused", KindWaiting, "suspended for over a second"},
	Unreachable:         {"unreachable", KindWaiting, "stopped or unreachable"},
}

// Describe must not be called for Idle.
func (a Activity) Describe() Description { return descriptions[a] }

// Times has the milliseconds of each Activity.
type Times [ActivityCount]int64

// Add adds the times of other.
func (t *Times) Add(other Times) {
	for activity, milliseconds := range other {
		t[activity] += milliseconds
	}
}

// Sum returns the milliseconds of all activities.
func (t *Times) Sum() (milliseconds int64) {
	for _, value := range t {
		milliseconds += value
	}
	return milliseconds
}

// Subtract returns the growth of the counters t since earlier. If one has fallen, their process has restarted, and that is all of t.
func (t *Times) Subtract(earlier Times) (growth Times) {
	for activity := range t {
		if growth[activity] = t[activity] - earlier[activity]; growth[activity] < 0 {
			return *t
		}
	}
	return growth
}

// FindLongest returns the activity with the most time, or Idle if none has any.
func (t *Times) FindLongest() Activity {
	longest := Idle
	for activity, milliseconds := range t {
		if milliseconds > 0 && (longest == Idle || milliseconds > t[longest]) {
			longest = Activity(activity)
		}
	}
	return longest
}

const (
	// A timer that is later than maxTimerDelay shows that the process could not run. Beyond minPauseDuration, no scheduler or CPU quota explains that.
	maxTimerDelay    = 5 * time.Millisecond
	minPauseDuration = time.Second
)

// Sample is one interval of a server's time.
type Sample struct {
	Activity Activity
	Duration time.Duration
	// TimerDelay is the part of Duration by which the timer of the sample was late.
	TimerDelay time.Duration
	// CoreTime is the CPU time of the process, divided by the number of cores that it may use.
	CoreTime time.Duration
}

// Meter sums samples. The zero value has none.
type Meter struct{ durations [ActivityCount]time.Duration }

// AddSample counts the measured CoreTime as Computing, and the rest as what the server did when the timer was due.
func (m *Meter) AddSample(sample Sample) {
	activity := sample.Activity
	switch {
	case activity == Idle:
		return
	case sample.TimerDelay > minPauseDuration:
		activity = Paused
	case sample.TimerDelay > maxTimerDelay:
		activity = WaitingForCore
	}
	coreTime := min(sample.CoreTime, sample.Duration)
	m.durations[Computing] += coreTime
	m.durations[activity] += sample.Duration - coreTime
}

// GetTimes returns the sums.
func (m *Meter) GetTimes() (times Times) {
	for activity, duration := range m.durations {
		times[activity] = duration.Milliseconds()
	}
	return times
}
