package fleetstatus

import (
	"cmp"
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
	WarningFork          WarningKind = "fork"
	WarningTracker       WarningKind = "tracker"
	WarningRack          WarningKind = "rack_unreachable"
	WarningDiskHung      WarningKind = "disk_hung"
	WarningDrained       WarningKind = "drained"
	WarningStrayNode     WarningKind = "stray_node"
	WarningLogDropped    WarningKind = "log_dropped"
	WarningLabelCase     WarningKind = "label_case"
	WarningLabelMismatch WarningKind = "label_mismatch"
	WarningCertificate   WarningKind = "certificate"
)

// WarningKinds lists every WarningKind, from the most urgent to the least.
var WarningKinds = []WarningKind{
	WarningFork, WarningTracker, WarningRack, WarningDiskHung, WarningDrained, WarningStrayNode, WarningLogDropped, WarningLabelCase, WarningCertificate,
	WarningLabelMismatch,
}

// Warning is a fault that needs an operator, although it may stop no rollout.
type Warning struct {
	Kind WarningKind
	Text string
}

// ListWarnings returns the warnings of the whole fleet, in the order of WarningKinds.
func (s *Snapshot) ListWarnings(now time.Time) (warnings []Warning) {
	texts := s.listReportedWarnings()
	for _, description := range describeAbsentMembers(s.Group.Members) {
		texts[WarningTracker] = append(texts[WarningTracker], "tracker "+description)
	}
	for _, description := range describeAbsentMembers(s.Group.Voters) {
		texts[WarningTracker] = append(texts[WarningTracker], "voter "+description)
	}
	texts[WarningRack], texts[WarningLabelCase], texts[WarningCertificate] = s.listRackWarnings(), s.listLabelWarnings(), s.listCertificateWarnings(now)
	texts[WarningLabelMismatch] = s.listMismatchWarnings()
	for _, kind := range WarningKinds {
		if omittedCount := len(texts[kind]) - maxListedCount; omittedCount > 0 {
			texts[kind] = append(texts[kind][:maxListedCount], fmt.Sprintf("and %d more of kind %s", omittedCount, kind))
		}
		for _, text := range texts[kind] {
			warnings = append(warnings, Warning{Kind: kind, Text: text})
		}
	}
	return warnings
}

// listWarningTexts returns the warnings of a status command whose --channel is channel, or empty.
func (s *Snapshot) listWarningTexts(channel string, now time.Time) []string {
	texts := []string{}
	for _, warning := range s.ListWarnings(now) {
		texts = append(texts, warning.Text)
	}
	if mismatch := s.DescribeChannelMismatch(channel); channel != "" && mismatch != "" {
		texts = append(texts, mismatch)
	}
	return texts
}

// listReportedWarnings returns the warnings of the trackers and the reachable nodes, each once, after the names of its sources.
func (s *Snapshot) listReportedWarnings() map[WarningKind][]string {
	sourceNames := map[Warning][]string{}
	addSource := func(name string, warnings ...Warning) {
		for _, warning := range warnings {
			sourceNames[warning] = append(sourceNames[warning], name)
		}
	}
	for _, tracker := range s.Trackers {
		isListed := slices.ContainsFunc(tracker.Warnings, func(warning Warning) bool { return warning.Text == tracker.Problem })
		if addSource(tracker.getName(), tracker.Warnings...); tracker.Problem != "" && s.Group.Problem == "" && !isListed {
			addSource(tracker.getName(), Warning{Kind: WarningTracker, Text: tracker.Problem})
		}
	}
	for _, node := range listPointers(s.Nodes) {
		for _, warning := range node.Report.Warnings {
			if node.IsReachable && (warning.Kind == WarningFork || !s.State.IsCordoned(node.Name)) {
				addSource(node.Name, warning)
			}
		}
	}
	texts := map[WarningKind][]string{}
	for _, warning := range slices.SortedFunc(maps.Keys(sourceNames), func(a, b Warning) int { return cmp.Compare(a.Text, b.Text) }) {
		texts[warning.Kind] = append(texts[warning.Kind], JoinNames(sourceNames[warning], maxNameCount)+": "+warning.Text)
	}
	return texts
}

func (t Tracker) getName() string { return strings.TrimSpace("tracker " + t.Address) }

// listRackWarnings names the racks in which every server that is not cordoned is absent, whatever their channels.
func (s *Snapshot) listRackWarnings() (warnings []string) {
	absentCounts, hasLiveServer := map[string]int{}, map[string]bool{}
	for _, node := range listPointers(s.Nodes) {
		switch {
		case node.IsOrigin || s.State.IsCordoned(node.Name):
		case s.IsAbsent(node):
			absentCounts[node.String()]++
		default:
			hasLiveServer[node.String()] = true
		}
	}
	for _, rack := range slices.Sorted(maps.Keys(absentCounts)) {
		if !hasLiveServer[rack] {
			warnings = append(warnings, fmt.Sprintf("rack %s is unreachable, with %s", rack, FormatCount(absentCounts[rack], "server")))
		}
	}
	return warnings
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
	return slices.Concat(sites.listWarnings("sites"), racks.listWarnings("racks"), channels.listWarnings("channels"))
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
		addHolder(tracker.getName(), tracker.CertificateExpiresAt)
	}
	for index := range s.Nodes {
		addHolder(s.Nodes[index].Name, s.Nodes[index].Report.CertificateExpiresAt)
	}
	var warnings []string
	for _, expiry := range slices.Sorted(maps.Keys(holders)) {
		warnings = append(warnings, fmt.Sprintf("certificate expires %s: %s", FormatTime(time.Unix(expiry, 0)), JoinNames(holders[expiry], maxListedCount)))
	}
	return warnings
}
