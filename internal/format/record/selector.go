package record

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

// Selector matches the servers that satisfy every field that is not zero.
type Selector struct {
	Site    string
	Rack    string
	Server  string
	Labels  topology.Labels
	Percent int // 1 to 100, by a hash of the server's name, so a larger share includes a smaller one
}

// Matches reports whether the selector includes member.
func (s Selector) Matches(member topology.Member) bool {
	return (s.Site == "" || s.Site == member.Site) &&
		(s.Rack == "" || s.Rack == member.Rack) &&
		(s.Server == "" || s.Server == member.Name) &&
		member.Labels.Includes(s.Labels) &&
		(s.Percent == 0 || computePercentile(member.Name) < s.Percent)
}

// computePercentile maps serverName uniformly to 0..99.
func computePercentile(serverName string) int {
	digest := sha256.Sum256([]byte(serverName))
	return int(binary.BigEndian.Uint64(digest[:]) % 100)
}

func encodeSelectors(selectors []Selector) (messages []*recordpb.Selector) {
	for _, selector := range selectors {
		messages = append(messages, &recordpb.Selector{
			Site: selector.Site, Rack: selector.Rack, Server: selector.Server, Labels: string(selector.Labels), Percent: int32(selector.Percent),
		})
	}
	return messages
}

func decodeSelectors(messages []*recordpb.Selector) (selectors []Selector) {
	for _, message := range messages {
		selectors = append(selectors, Selector{
			Site: message.GetSite(), Rack: message.GetRack(), Server: message.GetServer(), Labels: topology.Labels(message.GetLabels()), Percent: int(message.GetPercent()),
		})
	}
	return selectors
}

func (s Selector) validate() error {
	if s.Percent < 0 || s.Percent > 100 {
		return fmt.Errorf("canary percentage %d is outside 1 to 100", s.Percent)
	}
	return errors.Join(validateText("canary site", s.Site), validateText("canary rack", s.Rack), validateText("canary server", s.Server), s.Labels.Validate())
}
