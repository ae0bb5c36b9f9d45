package exchange

import "time"

// unsentLimiter sets the TCP_NOTSENT_LOWAT of a data connection by its rate, so that
// a fast one neither wakes its writer for each few packets nor idles until it runs.
type unsentLimiter struct {
	sendRate   rateMeter
	limitBytes int
}

// addFrame accounts for a frame of sizeBytes that is about to be sent, and reports whether limitBytes has changed.
func (l *unsentLimiter) addFrame(now time.Time, sizeBytes int) (isChanged bool) {
	previousBytes, maxBytes := l.limitBytes, int(l.sendRate.getRate(now)*maxUnsentDuration.Seconds())
	for l.limitBytes = minUnsentSocketBytes; 2*l.limitBytes <= min(maxBytes, maxUnsentSocketBytes); {
		l.limitBytes *= 2
	}
	l.sendRate.addBytes(now, sizeBytes)
	return l.limitBytes != previousBytes
}
