package fleetstatus

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"rackswarm/internal/format/credentials"
)

// WarningKind classifies a Warning. It is a label of the metrics.
type WarningKind string

// The kinds of Warning.
const (
	WarningFork        WarningKind = "fork"
	WarningTracker     WarningKind = "tracker"
	WarningDiskHung    WarningKind = "disk_hung"
	WarningStrayNode   WarningKind = "stray_node"
	WarningLogDropped  WarningKind = "log_dropped"
	WarningLabelCase   WarningKind = "label_case"
	WarningCertificate WarningKind = "certificate"
)

// WarningKinds lists every WarningKind, from the most urgent to the least.
var WarningKinds = []WarningKind{WarningFork, WarningTracker, WarningDiskHung, WarningStrayNode, WarningLogDropped, WarningLabelCase, WarningCertificate}

// Warning is a fault that needs an operator, although it may stop no rollout.
type Warning struct {
	Kind WarningKind
	Text string
}

// ListWarnings describes what an operator should fix although no node has failed.
func (s *Snapshot) ListWarnings(now time.Time) []string {
	return slices.Concat([]string{}, s.listTrackerWarnings(), s.listLabelWarnings(), s.listCertificateWarnings(now))
}

// listLabelWarnings finds labels that differ only in letter case. Each spelling
// is a site, rack or channel of its own, which is rarely intended.
func (s *Snapshot) listLabelWarnings() []string {
	sites, racks, channels := labelSpellings{}, labelSpellings{}, labelSpellings{}
	for index := range s.Nodes {
		node := &s.Nodes[index]
		sites.addUser(node.Site, node.Name)
		if !node.IsCore() {
			racks.addUser(node.String(), node.Name)
		}
		for _, channel := range node.Report.Channels {
			channels.addUser(channel.Name, node.Name)
		}
	}
	for _, link := range s.SiteLinks {
		flag := fmt.Sprintf("--site-link %s:%s", link.A, link.B)
		sites.addUser(link.A, flag)
		sites.addUser(link.B, flag)
	}
	warnings := slices.Concat(sites.listWarnings("sites"), racks.listWarnings("racks"), channels.listWarnings("channels"))
	return warnings[:min(len(warnings), maxListedCount)]
}

// labelSpellings maps a label in lower case to each spelling and the nodes or flags that use it.
type labelSpellings map[string]map[string][]string

func (l labelSpellings) addUser(label, userName string) {
	key := strings.ToLower(label)
	if l[key] == nil {
		l[key] = map[string][]string{}
	}
	l[key][label] = append(l[key][label], userName)
}

func (l labelSpellings) listWarnings(noun string) []string {
	const maxNameCount = 3
	var warnings []string
	for _, key := range slices.Sorted(maps.Keys(l)) {
		if len(l[key]) < 2 {
			continue
		}
		var spellings []string
		for _, label := range slices.Sorted(maps.Keys(l[key])) {
			spellings = append(spellings, fmt.Sprintf("%q (%s)", label, JoinNames(l[key][label], maxNameCount)))
		}
		warnings = append(warnings, fmt.Sprintf("%s differ only in letter case, but count as different %s", english.WordSeries(spellings, "and"), noun))
	}
	return warnings
}

// listCertificateWarnings describes the certificates of trackers and nodes
// that are due for renewal, earliest first. Nodes can share a certificate.
func (s *Snapshot) listCertificateWarnings(now time.Time) []string {
	holders := map[int64][]string{} // by expiry, in Unix seconds
	addHolder := func(name string, expiresAt time.Time) {
		if !expiresAt.IsZero() && credentials.IsNearExpiry(expiresAt, now) {
			holders[expiresAt.Unix()] = append(holders[expiresAt.Unix()], name)
		}
	}
	for _, tracker := range s.Trackers {
		addHolder(strings.TrimSpace("tracker "+tracker.Address), tracker.CertificateExpiresAt)
	}
	for index := range s.Nodes {
		addHolder(s.Nodes[index].Name, s.Nodes[index].Report.CertificateExpiresAt)
	}
	var warnings []string
	for index, expiry := range slices.Sorted(maps.Keys(holders)) {
		if index == maxListedCount {
			return append(warnings, fmt.Sprintf("and %d later expiry times", len(holders)-index))
		}
		warnings = append(warnings, fmt.Sprintf("certificate expires %s: %s", FormatTime(time.Unix(expiry, 0)), JoinNames(holders[expiry], maxListedCount)))
	}
	return warnings
}
