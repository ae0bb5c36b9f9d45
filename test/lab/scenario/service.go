package scenario

import (
	"errors"
)

// The values of Service.Direction.
const (
	DirectionIn  = "in"
	DirectionOut = "out"
)

// Service describes the traffic that each uplink carries beside a rollout, from the first step on.
// It flows between a client host at a site's core and an application host in the rack.
type Service struct {
	// StreamShare is the share of the uplink in audio streams, each of 3,200 bytes every 100 ms.
	StreamShare float64 `toml:"stream_share" json:"stream_share,omitempty"`
	// UploadShare is the share of the uplink in one upload per second: 0.08 is 2 MB at 200 Mbit.
	UploadShare float64 `toml:"upload_share" json:"upload_share,omitempty"`
	// GreedyFlows is the number of TCP connections that send without limit.
	GreedyFlows int `toml:"greedy_flows" json:"greedy_flows,omitempty"`

	Racks      []string `toml:"racks"       json:"racks"`                 // patterns of the racks that run the service
	Direction  string   `toml:"direction"   json:"direction"`             // in: to the racks; out: from them
	ClientSite string   `toml:"client_site" json:"client_site,omitempty"` // the default is each rack's own site
}

// IsEnabled reports whether the service sends anything.
func (s Service) IsEnabled() bool { return s.StreamShare > 0 || s.UploadShare > 0 || s.GreedyFlows > 0 }

func (s Service) validate(topology Topology) error {
	problems := []error{
		checkRange("service.stream_share", s.StreamShare, 0, 0.9),
		checkRange("service.upload_share", s.UploadShare, 0, 0.9),
		checkRange("service.greedy_flows", s.GreedyFlows, 0, 100),
		CheckChoice("service.direction", s.Direction, DirectionIn, DirectionOut),
	}
	if s.ClientSite != "" {
		problems = append(problems, CheckChoice("service.client_site", s.ClientSite, topology.BuildLayout().Sites...))
	}
	return errors.Join(problems...)
}
