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
