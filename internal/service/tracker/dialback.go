package tracker

import "rackswarm/internal/format/trackerpb"

// forwardDialRequests passes each request to the node that it names. That
// node gets the address under which sender has registered, and so dials no other host.
func (t *Tracker) forwardDialRequests(sender *session, requests []*trackerpb.DialRequest) {
	for _, request := range requests[:min(len(requests), trackerpb.MaxDialRequestCount)] {
		t.mutex.Lock()
		if known := t.nodes[request.GetPeer()]; known != nil && known.owner != nil && len(request.GetToken()) <= trackerpb.MaxDialTokenSize {
			known.owner.queueDialRequest(&trackerpb.DialRequest{Peer: sender.member.Address, Token: request.GetToken()})
		}
		t.mutex.Unlock()
	}
}

// requestDial asks the node at address to dial this tracker.
func (t *Tracker) requestDial(address, token string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, known := range t.nodes {
		if known.owner != nil && known.owner.member.Address == address {
			known.owner.queueDialRequest(&trackerpb.DialRequest{Token: token})
		}
	}
}

// queueDialRequest requires Tracker.mutex.
func (s *session) queueDialRequest(request *trackerpb.DialRequest) {
	if len(s.outbox.GetDialRequests()) < trackerpb.MaxDialRequestCount {
		s.outbox.DialRequests = append(s.outbox.DialRequests, request)
		s.wake.Notify()
	}
}
