// Package fleetstatus describes the state of a fleet. Each node sends a Report, and a tracker
// collects the reports into a Snapshot. Snapshot.DescribeNode derives the Phase of one node for
// one release from its report and the state of the rollout controller,
// and a Rollout aggregates those. The text and JSON of "rackswarm status", --wait,
// the metrics, the dashboard and the reports all render rollouts, and interpret no report themselves.
//
// The package performs no I/O. Only the record is signed; the rest are hints.
package fleetstatus

import (
	"cmp"
	"time"

	"rackswarm/internal/format/record"
)

// FormatVersion is incremented when a field is removed or changes its meaning.
const FormatVersion = 1

// Fleet is the status of one channel, with that of the whole fleet.
type Fleet struct {
	FormatVersion int `json:"format_version"`
	// RecordPosition is the position of the newest record; zero if there is none.
	RecordPosition record.Position `json:"record_position"`
	Channel        string          `json:"channel"`
	// TargetRelease is the staged release, or else the active release. Until
	// the first publication commits, it is the release being uploaded.
	TargetRelease    string   `json:"target_release"`
	TargetSizeBytes  int64    `json:"target_size_bytes"`
	IsTargetStaged   bool     `json:"is_target_staged"`
	UploadingRelease string   `json:"uploading_release"`
	IsPaused         bool     `json:"is_paused"`
	Limits           Limits   `json:"limits"`
	Origins          []Node   `json:"origins"`
	Servers          []Node   `json:"servers"`
	Links            []Link   `json:"links"` // relative to the newest release of the channel
	CordonedServers  []string `json:"cordoned_servers"`
	// Trackers lists the trackers whose views the document combines.
	Trackers []Tracker    `json:"trackers"`
	Group    TrackerGroup `json:"tracker_group"`
	Channels []*Channel   `json:"channels"`
	Warnings []string     `json:"warnings"`
}

// Tracker describes a tracker that answered.
type Tracker struct {
	Problem              string    `json:"problem"`       // why it cannot commit a record; empty if it can
	Address              string    `json:"address"`       // as dialed by the client
	MemberAddress        string    `json:"-"`             // as its group lists it; empty if that is not known
	DashboardURL         string    `json:"dashboard_url"` // on the tracker's host; empty if disabled
	CertificateSerial    string    `json:"certificate_serial"`
	CertificateExpiresAt time.Time `json:"certificate_expires_at"`
	Warnings             []Warning `json:"-"`
}

// DescribeFleet returns the status document of the channel called channelName. If that is
// empty it describes the default channel, and lists the other servers as idle.
func (s *Snapshot) DescribeFleet(channelName string, now time.Time) *Fleet {
	channel := s.DescribeChannel(cmp.Or(channelName, record.DefaultChannel))
	target := channel.Target
	fleet := &Fleet{
		FormatVersion: FormatVersion, RecordPosition: s.State.Position, Channel: channel.Name,
		TargetRelease: target.ReleaseName, TargetSizeBytes: cmp.Or(target.Release, &record.Release{}).SizeBytes, IsTargetStaged: target.Role == RoleStaged,
		UploadingRelease: channel.UploadingRelease, IsPaused: s.State.Limits.IsPaused, Limits: s.DescribeLimits(),
		CordonedServers: append([]string{}, s.State.CordonedNames...),
		Origins:         []Node{}, Servers: []Node{}, Links: target.Links, Trackers: s.Trackers, Group: s.DescribeGroup(), Warnings: s.listWarningTexts(channelName, now),
	}
	for _, rollout := range channel.Rollouts {
		fleet.Links = rollout.Links
	}
	unsubscribed := s.newControlledRelease(channel.Name, nil)
	for _, source := range listPointers(s.Nodes) {
		switch {
		case source.IsOrigin:
			fleet.Origins = append(fleet.Origins, *target.controlled.describeNode(source))
		case source.IsSubscribed(channel.Name):
			fleet.Servers = append(fleet.Servers, *target.controlled.describeNode(source))
		case channelName == "":
			fleet.Servers = append(fleet.Servers, *unsubscribed.describeNode(source))
		}
	}
	for _, name := range s.ListChannelNames() {
		fleet.Channels = append(fleet.Channels, s.DescribeChannel(name))
	}
	return fleet
}
