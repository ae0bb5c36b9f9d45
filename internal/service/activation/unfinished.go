package activation

import (
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// ListUnfinished returns the attempts that have started or failed, in no defined order.
func (l *AttemptLog) ListUnfinished() []*trackerpb.Activation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var unfinished []*trackerpb.Activation
	for key, attempts := range l.rollouts {
		for name, a := range attempts {
			if a.outcome != outcomeSucceeded {
				unfinished = append(unfinished, &trackerpb.Activation{NodeName: name, Channel: key.channel, ReleasePosition: record.EncodePosition(key.position)})
			}
		}
	}
	return unfinished
}

// ListFailed returns the attempts that have failed, and the started ones for which
// hasFailed is true, in no defined order. It calls hasFailed without holding a lock.
func (l *AttemptLog) ListFailed(hasFailed ServerCheck) []*trackerpb.FailedActivation {
	var failed []*trackerpb.FailedActivation
	for _, activation := range l.ListUnfinished() {
		key := rolloutKey{channel: activation.GetChannel(), position: record.DecodePosition(activation.GetReleasePosition())}
		a := l.getAttempt(key, activation.GetNodeName())
		if a.outcome == outcomeFailed || a.outcome == outcomeStarted && hasFailed(a.nodeName, key.channel, key.position) {
			failed = append(failed, &trackerpb.FailedActivation{Activation: activation, HaltClearedPosition: record.EncodePosition(a.haltClearedPosition)})
		}
	}
	return failed
}
