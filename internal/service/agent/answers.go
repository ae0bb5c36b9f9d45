package agent

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/service/agent/agentpb"
)

// answer says that the ledger includes the records which a node had at answeredAt, or later.
type answer struct {
	answeredAt  time.Time
	hasLostDisk bool
	// continuousAt is the time of an answer that had witness.Node.IsContinuous, or zero. The fifth version relays answers without that.
	continuousAt time.Time
}

// mergedSet holds the last answer of each node, received directly or through other nodes.
// Nodes exchange ages, so their clocks need not agree. It is safe for concurrent use.
type mergedSet struct {
	mutex   sync.Mutex
	answers map[uint64]answer // by the hash of the name
}

// addAnswers adds the response to a request that was sent after requestedAt.
func (s *mergedSet) addAnswers(response *agentpb.GossipResponse, requestedAt time.Time, hasLostDisk bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.answers == nil {
		s.answers = map[uint64]answer{}
	}
	addAnswer := func(nameHash uint64, added answer) {
		if known, isKnown := s.answers[nameHash]; !added.answeredAt.Before(known.answeredAt) && (isKnown || len(s.answers) < membership.MaxEntryCount) {
			s.answers[nameHash] = added
		}
	}
	for _, relayed := range response.GetAnswers() {
		answeredAt := getAnswerTime(relayed, requestedAt)
		added := answer{answeredAt: answeredAt, continuousAt: s.answers[relayed.GetNameHash()].continuousAt}
		if relayed.GetIsContinuous() {
			added.continuousAt = answeredAt
		}
		addAnswer(relayed.GetNameHash(), added)
	}
	nameHash, direct := xxhash.Sum64String(response.GetNodeName()), answer{answeredAt: requestedAt, hasLostDisk: hasLostDisk}
	if response.GetIsCaughtUp() && !response.GetLacksGroupConfirmation() {
		direct.continuousAt = requestedAt
	}
	addAnswer(nameHash, direct)
}

// getAnswerTime returns the earliest time of an answer in the response to a request that was sent after requestedAt.
func getAnswerTime(relayed *agentpb.Answer, requestedAt time.Time) time.Time {
	return requestedAt.Add(-time.Duration(relayed.GetAgeMilliseconds()) * time.Millisecond)
}

// findAnswer returns the zero answer if the node called name has given none.
func (s *mergedSet) findAnswer(name string) answer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.answers[xxhash.Sum64String(name)]
}

// listAnswers returns agentpb.GossipResponse.Answers.
func (s *mergedSet) listAnswers(maxAgeMilliseconds int64) (answers []*agentpb.Answer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for nameHash, known := range s.answers {
		if age := time.Since(known.answeredAt).Milliseconds() + 1; age <= maxAgeMilliseconds && !known.hasLostDisk {
			answers = append(answers, &agentpb.Answer{NameHash: nameHash, AgeMilliseconds: age, IsContinuous: known.continuousAt.Equal(known.answeredAt)})
		}
	}
	return answers
}
