package trackerclient

import (
	"cmp"

	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

// RequestDial has a tracker pass token and this node's address to the Config.OnDialRequest
// of the member of fleet that has address. It does not block, and the request may be lost.
func (s *Session) RequestDial(fleet *topology.Fleet, address, token string) {
	for _, member := range fleet.ListMembers() {
		if member.Address == address && s.IsConnected() {
			select {
			case s.dialRequests <- &trackerpb.DialRequest{Peer: member.Name, Token: token}:
			default:
			}
		}
	}
}

// takeDialRequests returns first and the queued requests.
func (s *Session) takeDialRequests(first *trackerpb.DialRequest) []*trackerpb.DialRequest {
	requests := []*trackerpb.DialRequest{first}
	for len(requests) < trackerpb.MaxDialRequestCount {
		select {
		case request := <-s.dialRequests:
			requests = append(requests, request)
		default:
			return requests
		}
	}
	return requests
}

func (s *Session) deliverDialRequests(trackerAddress string, requests []*trackerpb.DialRequest) {
	for _, request := range requests {
		if s.config.OnDialRequest != nil {
			s.config.OnDialRequest(cmp.Or(request.GetPeer(), trackerAddress), request.GetToken())
		}
	}
}
