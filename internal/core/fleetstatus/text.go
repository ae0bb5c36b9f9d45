package fleetstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/support/terminal"
)

const (
	// maxListedCount is the number of rows in a list of nodes, unless all are requested.
	maxListedCount        = 10
	maxOmittedReasonCount = 3
	progressWidth         = 20
)

// TextOptions select the form of FormatStatus.
type TextOptions struct {
	Now             time.Time
	HasProgressBars bool // for a terminal
	ListsAllServers bool
	OmitsRacks      bool // lists only the sites
}

// FormatStatus returns a summary of fleet whose length depends on the number
// of racks, not of servers. The text contains no control sequences.
func FormatStatus(fleet *Fleet, options TextOptions) string {
	summary := Summarize(fleet)
	sections := []string{formatOverview(fleet, summary)}
	if len(fleet.Servers) > 0 {
		sections = append(sections, formatRacks(summary, options))
	}
	if options.ListsAllServers && len(fleet.Servers) > 0 {
		sections = append(sections, formatServers(summary))
	}
	if len(summary.Stragglers) > 0 {
		sections = append(sections, formatStragglers(summary, options.ListsAllServers))
	}
	if warnings := ListCertificateWarnings(fleet, options.Now); len(warnings) > 0 {
		sections = append(sections, formatTable(slices.Collect(slices.Chunk(warnings, 1))))
	}
	return strings.Join(sections, "\n")
}

// DescribeTarget returns the target release with its size and conditions, such as "v42 (60 GB, staged)".
func (f *Fleet) DescribeTarget() string {
	if f.TargetRelease == "" {
		return "none published"
	}
	notes := []string{FormatSize(f.TargetSizeBytes)}
	if f.IsTargetStaged {
		notes = append(notes, "staged")
	}
	if f.IsPaused {
		notes = append(notes, "paused")
	}
	if f.UploadingRelease != "" {
		notes = append(notes, "upload of "+f.UploadingRelease+" not committed")
	}
	return fmt.Sprintf("%s (%s)", f.TargetRelease, strings.Join(notes, ", "))
}

func formatOverview(fleet *Fleet, summary *Summary) string {
	rows := [][]string{
		{"Target:", fleet.DescribeTarget()},
		{"Servers:", strings.TrimSuffix(fmt.Sprintf("%d: %s", len(fleet.Servers), summary.DescribeStates()), ": ")},
	}
	if summary.TotalBytes > 0 {
		progress := FormatPercentage(summary.GetFraction()) + " verified"
		if summary.TimeRemaining > 0 {
			progress += fmt.Sprintf(", %s per server, %s remaining", FormatRate(summary.BytesPerSecond), summary.TimeRemaining)
		}
		rows = append(rows, []string{"Progress:", progress}, []string{"Active:", describeActiveReleases(fleet)})
	}
	for _, origin := range fleet.Origins {
		rows = append(rows, []string{"Origin:", fmt.Sprintf("%s at %s, %s", origin.Name, origin.GetLocation(), origin.DescribeReadiness())})
	}
	if len(fleet.Origins) == 0 {
		rows = append(rows, []string{"Origin:", "none"})
	}
	for _, tracker := range fleet.Trackers {
		description := tracker.Address
		if tracker.DashboardURL != "" {
			description += ", dashboard on its host at " + tracker.DashboardURL
		}
		rows = append(rows, []string{"Tracker:", description})
	}
	return formatTable(rows)
}

// DescribeReadiness returns whether an origin accepts publications, as text.
func (n *Node) DescribeReadiness() string {
	switch {
	case n.IsReady:
		return "ready"
	case n.State == StateUnreachable:
		return string(StateUnreachable)
	default:
		return "not ready"
	}
}

func describeActiveReleases(fleet *Fleet) string {
	counts := map[string]int{}
	for _, server := range fleet.Servers {
		counts[server.ActiveRelease]++
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s on %d", cmp.Or(name, "none"), counts[name]))
	}
	return strings.Join(parts, ", ")
}

func formatRacks(summary *Summary, options TextOptions) string {
	rows := [][]string{{"SITE/RACK", "SERVERS", "VERIFIED", "RATE", "REMAINING", "STATES"}}
	addRow := func(label string, group *Group) {
		progress := fmt.Sprintf("%4s", FormatPercentage(group.GetFraction()))
		if options.HasProgressBars {
			progress += " " + terminal.FormatBar(group.GetFraction(), progressWidth)
		}
		rows = append(rows, []string{
			label, fmt.Sprintf("%7d", len(group.Servers)), progress,
			FormatRate(group.BytesPerSecond), FormatTimeRemaining(group.TimeRemaining), group.DescribeStates(),
		})
	}
	for _, site := range summary.Children {
		addRow(site.Site, site)
		if options.OmitsRacks {
			continue
		}
		for _, rack := range site.Children {
			addRow("  "+cmp.Or(rack.Rack, "(core)"), rack)
		}
	}
	return formatTable(rows)
}

func formatServers(summary *Summary) string {
	rows := [][]string{{"SERVER", "SITE/RACK", "ADDRESS", "STATE", "ACTIVE", "VERIFIED", "HOOK"}}
	for _, server := range summary.Servers {
		rows = append(rows, []string{
			server.Name, server.GetLocation().String(), server.Address, string(server.State),
			cmp.Or(server.ActiveRelease, "-"), FormatPercentage(server.GetFraction()), cmp.Or(string(server.HookState), "-"),
		})
	}
	return formatTable(rows)
}

func formatStragglers(summary *Summary, listsAll bool) string {
	listed := summary.Stragglers
	if !listsAll {
		listed = listed[:min(len(listed), maxListedCount)]
	}
	rows := [][]string{{"STRAGGLER", "SITE/RACK", "STATE", "VERIFIED", "REASON"}}
	for _, straggler := range listed {
		rows = append(rows, []string{
			straggler.Name, straggler.GetLocation().String(), string(straggler.State), FormatPercentage(straggler.GetFraction()), straggler.Explanation,
		})
	}
	return formatTable(rows) + formatOmittedStragglers(summary.Stragglers[len(listed):])
}

// formatOmittedStragglers counts the most frequent reasons of omitted.
func formatOmittedStragglers(omitted []Straggler) string {
	if len(omitted) == 0 {
		return ""
	}
	counts := map[string]int{}
	for _, straggler := range omitted {
		counts[straggler.Explanation]++
	}
	reasons := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	rows := [][]string{{fmt.Sprintf("and %d more (--all lists them), most often:", len(omitted))}}
	for _, reason := range reasons[:min(len(reasons), maxOmittedReasonCount)] {
		rows = append(rows, []string{fmt.Sprintf("%6d  %s", counts[reason], reason)})
	}
	return formatTable(rows)
}

// ListCertificateWarnings describes the certificates of trackers and nodes
// that are due for renewal, earliest first. Nodes can share a certificate.
func ListCertificateWarnings(fleet *Fleet, now time.Time) []string {
	holders := map[int64][]string{} // by expiry, in Unix seconds
	addHolder := func(name string, expiresAt time.Time) {
		if !expiresAt.IsZero() && credentials.IsNearExpiry(expiresAt, now) {
			holders[expiresAt.Unix()] = append(holders[expiresAt.Unix()], name)
		}
	}
	for _, tracker := range fleet.Trackers {
		addHolder(strings.TrimSpace("tracker "+tracker.Address), tracker.CertificateExpiresAt)
	}
	for _, node := range slices.Concat(fleet.Origins, fleet.Servers) {
		addHolder(node.Name, node.CertificateExpiresAt)
	}
	var warnings []string
	for index, expiry := range slices.Sorted(maps.Keys(holders)) {
		if index == maxListedCount {
			return append(warnings, fmt.Sprintf("and %d later expiry times", len(holders)-index))
		}
		names := holders[expiry]
		if len(names) > maxListedCount {
			names = append(names[:maxListedCount], fmt.Sprintf("and %d more", len(names)-maxListedCount))
		}
		warnings = append(warnings, fmt.Sprintf("certificate expires %s: %s", FormatTime(time.Unix(expiry, 0)), strings.Join(names, ", ")))
	}
	return warnings
}

// FormatHistory returns history as a table.
func FormatHistory(history *History) string {
	if len(history.Entries) == 0 {
		return "No release has been published.\n"
	}
	rows := [][]string{{"TIME", "ACTION", "RELEASE", "SIZE", "OPERATOR", "SIGNER", "DETAIL"}}
	labels := map[string]string{history.ActiveRelease: "active", history.StagedRelease: "staged"}
	for _, entry := range history.Entries {
		size, detail := "-", entry.Detail
		if entry.Name != "" {
			size, detail = FormatSize(entry.SizeBytes), cmp.Or(detail, labels[entry.Name])
			delete(labels, entry.Name) // only the newest entry of a release is labelled
		}
		rows = append(rows, []string{
			FormatTime(entry.CreatedAt), string(entry.Action), cmp.Or(entry.Name, "-"), size,
			cmp.Or(entry.Operator, "-"), entry.Signer, detail,
		})
	}
	return formatTable(rows)
}

// formatTable escapes and aligns every cell. All text of this file passes through it.
func formatTable(rows [][]string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = EscapeText(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // a strings.Builder does not fail
	return text.String()
}
