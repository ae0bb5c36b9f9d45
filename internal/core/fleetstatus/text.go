package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"rackswarm/internal/format/record"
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

// FormatStatus returns a summary of channel or, if it is empty, of every channel.
// Its length depends on the number of racks, not of servers. The text contains
// no control sequences.
func FormatStatus(snapshot *Snapshot, channel string, options TextOptions) string {
	names := []string{channel}
	if channel == "" {
		names = snapshot.ListChannelNames()
	}
	fleetRows := listFleetRows(snapshot.DescribeChannel(names[0]))
	var sections []string
	if len(names) > 1 {
		sections, fleetRows = []string{FormatTable(fleetRows)}, nil
	}
	for _, name := range names {
		rollout := snapshot.DescribeRollout(name)
		rows := listChannelRows(rollout)
		if name != record.DefaultChannel || len(names) > 1 {
			rows = slices.Insert(rows, 0, []string{"Channel:", name})
		}
		sections = append(sections, FormatTable(append(rows, fleetRows...)))
		sections = append(sections, formatNodeTables(rollout.Summary, options)...)
	}
	if warnings := snapshot.ListWarnings(options.Now); len(warnings) > 0 {
		sections = append(sections, FormatTable(slices.Collect(slices.Chunk(warnings, 1))))
	}
	return strings.Join(sections, "\n")
}

func formatNodeTables(summary *Summary, options TextOptions) []string {
	var tables []string
	if len(summary.Servers) > 0 {
		tables = append(tables, formatRacks(summary, options))
	}
	if options.ListsAllServers && len(summary.Servers) > 0 {
		tables = append(tables, formatServers(summary))
	}
	if len(summary.Stragglers) > 0 {
		tables = append(tables, formatStragglers(summary, options.ListsAllServers))
	}
	return tables
}

func listChannelRows(rollout *Rollout) [][]string {
	summary := rollout.Summary
	rows := [][]string{{"Target:", rollout.DescribeTarget()}}
	if rollout.Release != nil {
		rows = append(rows, []string{"State:", rollout.Condition.String()})
	}
	rows = append(rows, []string{"Servers:", strings.TrimSuffix(fmt.Sprintf("%d: %s", len(summary.Servers), summary.DescribeStates()), ": ")})
	if summary.TotalBytes > 0 {
		progress := FormatPercentage(summary.GetFraction()) + " verified"
		if summary.TimeRemaining > 0 {
			progress += fmt.Sprintf(", %s per server, %s remaining", FormatRate(summary.BytesPerSecond), summary.TimeRemaining)
		}
		if summary.SlowestRack != nil {
			progress += "; the slowest rack is " + summary.SlowestRack.String()
		}
		var parts []string
		for _, active := range summary.CountActiveReleases() {
			parts = append(parts, fmt.Sprintf("%s on %d", cmp.Or(active.Name, "none"), active.ServerCount))
		}
		rows = append(rows, []string{"Progress:", progress}, []string{"Active:", strings.Join(parts, ", ")})
	}
	if change := rollout.LastChange; change != nil {
		rows = append(rows, []string{"Changed:", string(change.Action) + change.Describe()})
	}
	return rows
}

func listFleetRows(fleet *Fleet) [][]string {
	var rows [][]string
	if fleet.IsPaused {
		rows = append(rows, []string{"Transfers:", "paused" + fleet.Limits.PauseChange.Describe()})
	}
	if caps := fleet.Limits.DescribeCaps(); caps != "" {
		rows = append(rows, []string{"Caps:", caps + fleet.Limits.CapsChange.Describe()})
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
	if len(fleet.Group.Members) > 1 || fleet.Group.Problem != "" {
		rows = append(rows, []string{"Group:", fleet.Group.Describe()})
	}
	return rows
}

// DescribeCaps returns the caps that are set, such as "rack ingress 500 Mbit/s", or "".
func (l Limits) DescribeCaps() string {
	var parts []string
	addCap := func(name string, bitsPerSecond int64) {
		if bitsPerSecond > 0 {
			parts = append(parts, name+" "+FormatBitRate(bitsPerSecond))
		}
	}
	addCap("rack ingress", l.RackIngressBitsPerSecond)
	addCap("rack egress", l.RackEgressBitsPerSecond)
	addCap("site link", l.SiteLinkBitsPerSecond)
	return strings.Join(parts, ", ")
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
	return FormatTable(rows)
}

func formatServers(summary *Summary) string {
	rows := [][]string{{"SERVER", "SITE/RACK", "ADDRESS", "STATE", "ACTIVE", "VERIFIED", "HOOK"}}
	for _, server := range summary.Servers {
		rows = append(rows, []string{
			server.Name, server.GetLocation().String(), server.Address, string(server.State),
			cmp.Or(server.ActiveRelease, "-"), FormatPercentage(server.GetFraction()), cmp.Or(string(server.HookState), "-"),
		})
	}
	return FormatTable(rows)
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
	return FormatTable(rows) + formatOmittedStragglers(summary.Stragglers[len(listed):])
}

// formatOmittedStragglers counts the most frequent reasons of omitted.
func formatOmittedStragglers(omitted []Straggler) string {
	if len(omitted) == 0 {
		return ""
	}
	explanations := make([]string, len(omitted))
	for index, straggler := range omitted {
		explanations[index] = straggler.Explanation
	}
	reasons, counts := rankByFrequency(explanations)
	rows := [][]string{{fmt.Sprintf("and %d more (--all lists them), most often:", len(omitted))}}
	for _, reason := range reasons[:min(len(reasons), maxOmittedReasonCount)] {
		rows = append(rows, []string{fmt.Sprintf("%6d  %s", counts[reason], reason)})
	}
	return FormatTable(rows)
}

// FormatHistory returns history as a table.
func FormatHistory(history *History) string {
	rows := [][]string{{"TIME", "ACTION", "RELEASE", "SIZE", "HELD BY", "OPERATOR", "SIGNER", "DETAIL"}}
	labels := map[string]string{history.ActiveRelease: "active", history.StagedRelease: "staged"}
	for _, entry := range history.Entries {
		size, detail := "-", entry.Detail
		if entry.Name != "" {
			size, detail = FormatSize(entry.SizeBytes), cmp.Or(detail, labels[entry.Name])
			delete(labels, entry.Name) // only the newest entry of a release is labelled
		}
		rows = append(rows, []string{
			FormatTime(entry.CreatedAt), string(entry.Action), cmp.Or(entry.Name, "-"), size, entry.DescribeHolders(),
			cmp.Or(entry.Operator, "-"), entry.Signer, detail,
		})
	}
	text := FormatTable(rows)
	if len(history.Entries) == 0 {
		text = "No release has been published.\n"
	}
	if len(history.OtherChannels) > 0 {
		text += "\n" + FormatTable([][]string{{fmt.Sprintf("This is channel %s; --channel selects %s.", history.Channel, strings.Join(history.OtherChannels, ", "))}})
	}
	return text
}

// DescribeHolders returns how many nodes hold the entry's release, or "-" if it has no committed one.
func (e HistoryEntry) DescribeHolders() string {
	switch {
	case e.Name == "" || e.Action == record.ActionUpload:
		return "-"
	case e.CanRollBack:
		return FormatCount(e.HolderCount, "node")
	default:
		return "none (no rollback)"
	}
}

// FormatTable escapes and aligns every cell. All text for a terminal passes through it.
func FormatTable(rows [][]string) string {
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
