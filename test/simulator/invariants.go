package simulator

import (
	"fmt"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

// checkAction records the first action that breaks the contract of swarm.Node.
func (s *server) checkAction(action swarm.Action) {
	if violation := s.findViolation(action); violation != "" && s.firstViolation == nil {
		s.firstViolation = fmt.Errorf("at %s, %s %s: %+v", s.now, s.Name, violation, action)
	}
}

func (s *server) findViolation(action swarm.Action) string {
	switch action := action.(type) {
	case swarm.FetchPiece:
		switch held := s.held[action.Content]; {
		case held == nil || uint(action.Piece) >= held.Len():
			return "fetches an unknown piece"
		case action.Piece >= s.knownCounts[action.Content]:
			return "fetches a piece whose hash it does not know"
		case held.Test(uint(action.Piece)):
			return "fetches a piece that it holds"
		case s.fetches[action.Transfer]:
			return "repeats a running fetch"
		case action.Peer == s.Name:
			return "fetches from itself"
		}
	case swarm.SendMessage:
		if !s.isHeld(action.Message.GetHave()) || !s.isHeld(action.Message.GetReport().GetHave()) {
			return "announces a piece that it lacks"
		}
	}
	return ""
}

func (s *server) isHeld(have *swarmpb.Have) bool {
	for _, holdings := range have.GetHoldings() {
		held := s.held[swarm.ContentID(holdings.GetContent())]
		for piece := range pieceset.EachPiece(holdings.GetRuns()) {
			if !held.Test(piece) {
				return false
			}
		}
	}
	return true
}
