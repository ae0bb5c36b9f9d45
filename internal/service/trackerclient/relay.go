package trackerclient

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// minRelayInterval is the time from the start of an outage to the first search for a relay. It doubles
// up to maxRelayInterval, so that a fleet whose trackers are down makes few handshakes.
const (
	minRelayInterval = 2 * time.Second
	maxRelayInterval = 30 * time.Second
)

// HasDirectStream reports whether the session is connected to the tracker at address, without a relay.
func (s *Session) HasDirectStream(address string) bool {
	return slices.ContainsFunc(s.listStreams(), func(open *stream) bool {
		return open.address == address && open.isConnected.Load() && !open.isRelayed.Load()
	})
}

// dialTracker connects directly or, if that fails while the node needs a leader, through a peer. It returns the error of the direct attempt.
func (s *stream) dialTracker(ctx context.Context) (*transport.Conn, error) {
	config := &s.session.config
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := config.Dialer.DialStream(dialContext, s.address, trackerpb.StreamProtocol)
	s.isRelayed.Store(false)
	if err == nil || config.ListRelays == nil || transport.IsAuthenticationError(err) || s.session.HasLeader() {
		s.relayInterval = 0
		return conn, err
	}
	relays := config.ListRelays()
	if len(relays) == 0 || s.relayInterval == 0 {
		s.relayInterval, s.relayedAt = minRelayInterval, time.Now()
	}
	if time.Since(s.relayedAt) < s.relayInterval {
		return nil, err
	}
	s.relayInterval, s.relayedAt = min(2*s.relayInterval, maxRelayInterval), time.Now()
	for _, relay := range relays {
		relayContext, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, relayError := config.Dialer.DialStreamThroughRelay(relayContext, relay, s.address, trackerpb.StreamProtocol)
		if cancel(); relayError == nil {
			s.logger.Info("a peer relays the connection to the tracker", "relay_address", relay)
			s.relayInterval = 0
			s.isRelayed.Store(true)
			return conn, nil
		}
	}
	return nil, err
}

// waitForDirectPath returns errAddressChanged once the tracker answers without a relay.
func (s *stream) waitForDirectPath(ctx context.Context) error {
	for wakeup.Sleep(ctx, lookupInterval) {
		dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
		_, err := s.session.config.Dialer.FetchIdentity(dialContext, s.address)
		if cancel(); err == nil {
			return errAddressChanged
		}
	}
	return ctx.Err()
}
