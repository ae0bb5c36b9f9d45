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
	maxListedCount = 10
	// maxNameCount is the number of names in a sentence.
	maxNameCount          = 3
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
// Its length depends on the number of sites, not of servers. The text contains
// no control sequences.
func FormatStatus(snapshot *Snapshot, channel string, options TextOptions) string {
	names := []string{channel}
	if channel == "" {
		names = snapshot.ListChannelNames()
	}
	var sections []string
	if len(names) > maxListedCount {
		sections, names = formatChannelSummary(snapshot, names, options.ListsAllServers), nil
	}
	for index, name := range names {
		described := snapshot.DescribeChannel(name)
		rows := listChannelRows(described)
		if name != record.DefaultChannel || len(names) > 1 {
			rows = slices.Insert(rows, 0, []string{"Channel:", name})
		}
		if fleetRows := listFleetRows(snapshot, described.Headline.Origins); len(names) == 1 {
			rows = append(rows, fleetRows...)
		} else if index == 0 {
			sections = append(sections, FormatTable(fleetRows))
		}
		sections = append(sections, FormatTable(rows))
		sections = append(sections, formatNodeTables(described.Headline, options)...)
	}
	var warnings [][]string
	for _, warning := range snapshot.listWarningTexts(channel, options.Now) {
		warnings = append(warnings, []string{"Warning: " + warning})
	}
	if len(warnings) > 0 {
		sections = slices.Insert(sections, 0, FormatTable(warnings))
	}
	return strings.Join(sections, "\n")
}

func formatNodeTables(rollout *Rollout, options TextOptions) (tables []string) {
	if len(rollout.Servers) > 0 {
		tables = append(tables, formatRacks(rollout, options))
	}
	if options.ListsAllServers && len(rollout.Servers) > 0 {
		tables = append(tables, formatServers(rollout))
	}
	if len(rollout.Stragglers) > 0 {
		tables = append(tables, formatStragglers(rollout, options.ListsAllServers))
	}
	return tables
}

func listChannelRows(channel *Channel) [][]string {
	rollout := channel.Headline
	rows := [][]string{{"Target:", rollout.DescribeTarget()}}
	if rollout.Release != nil {
		rows = append(rows, []string{"State:", rollout.Condition.String()})
	}
	if plan := rollout.Plan; plan != nil {
		rows = append(rows, []string{"Plan:", plan.DescribeStep() + "; " + plan.DescribeFailurePolicy()})
	}
	rows = append(rows, []string{"Servers:", strings.TrimSuffix(fmt.Sprintf("%d: %s", len(rollout.Servers), rollout.DescribeStates()), ": ")})
	if rollout.TotalBytes > 0 {
		progress := rollout.DescribeProgress()
		if rollout.SlowestRack != nil {
			progress += "; the slowest rack is " + rollout.SlowestRack.String()
		}
		var parts []string
		for _, active := range rollout.ListActiveReleases() {
			parts = append(parts, fmt.Sprintf("%s on %d", cmp.Or(active.Name, "none"), len(active.ServerNames)))
		}
		rows = append(rows, []string{"Progress:", progress}, []string{"Active:", strings.Join(parts, ", ")})
	}
	if change := rollout.LastChange; change != nil {
		rows = append(rows, []string{"Changed:", string(change.Action) + change.Describe()})
	}
	if channel.RolledBackRelease != "" {
		rows = append(rows, []string{"Rollback:", fmt.Sprintf("to %s, since the plan of %s has failed", channel.ActiveRelease, channel.RolledBackRelease)})
	}
	for _, other := range channel.ListOtherRollouts() {
		rows = append(rows, []string{"Also:", other.Describe()})
	}
	return rows
}

// Describe returns the release, the condition and the progress in one line.
func (r *Rollout) Describe() string {
	if r.PhaseCounts[PhaseDownloading] == 0 {
		return fmt.Sprintf("%s is %s", r.DescribeTarget(), r.Condition)
	}
	return fmt.Sprintf("%s is %s; %s", r.DescribeTarget(), r.Condition, r.DescribeProgress())
}

// DescribeTarget returns the release with its size and role, such as "v42 (60 GB, staged)".
func (r *Rollout) DescribeTarget() string {
	if r.Release == nil {
		return "none published"
	}
	notes := FormatSize(r.Release.SizeBytes)
	if r.Release.HasVariants() {
		notes += " in " + FormatCount(len(r.Release.ListVariantNames()), "variant")
	}
	notes += map[Role]string{RoleStaged: ", staged", RoleUpload: ", upload not committed"}[r.Role]
	if r.IsPaused {
		notes += ", paused"
	}
	return fmt.Sprintf("%s (%s)", r.Release.Name, notes)
}

// DescribeProgress returns, for example, "52% verified, 110 MB/s per server, 5m51s remaining".
func (g *Group) DescribeProgress() string {
	text := FormatPercentage(g.GetFraction()) + " verified"
	if g.BytesPerSecond > 0 {
		text += ", " + FormatRate(g.BytesPerSecond) + " per server"
	}
	if g.TimeRemaining > 0 {
		text += ", " + g.DescribeTimeRemaining() + " remaining"
	}
	return text
}

// DescribeTimeRemaining returns "-" if there is no estimate.
func (g *Group) DescribeTimeRemaining() string {
	switch {
	case g.TimeRemaining <= 0:
		return "-"
	case g.IsTimeLowerBound:
		return g.TimeRemaining.String() + " + hooks"
	default:
		return g.TimeRemaining.String()
	}
}

// DescribeStates returns the non-zero state counts, such as "38 active, 2 failed".
func (g *Group) DescribeStates() string {
	var parts []string
	for _, state := range States {
		if count := g.StateCounts[state]; count > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", count, state))
		}
	}
	return strings.Join(parts, ", ")
}

func listFleetRows(snapshot *Snapshot, origins []*Node) (rows [][]string) {
	limits := snapshot.DescribeLimits()
	if snapshot.State.Limits.IsPaused {
		rows = append(rows, []string{"Transfers:", "paused" + limits.PauseChange.Describe()})
	}
	if caps := snapshot.DescribeCaps(); caps != "" {
		rows = append(rows, []string{"Caps:", caps})
	}
	if names := snapshot.State.CordonedNames; len(names) > 0 {
		rows = append(rows, []string{"Cordoned:", JoinNames(names, maxListedCount)})
	}
	for _, origin := range origins {
		rows = append(rows, []string{"Origin:", fmt.Sprintf("%s at %s, %s", origin.Name, origin.Source.Location, origin.DescribeReadiness())})
	}
	if len(origins) == 0 {
		rows = append(rows, []string{"Origin:", "none"})
	}
	for _, tracker := range snapshot.Trackers {
		description := tracker.Address
		if tracker.DashboardURL != "" {
			description += ", dashboard on its host at " + tracker.DashboardURL
		}
		rows = append(rows, []string{"Tracker:", description})
	}
	if group := snapshot.DescribeGroup(); len(group.Members) > 1 || group.Problem != "" {
		rows = append(rows, []string{"Group:", group.Describe()})
	}
	return rows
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

func formatRacks(rollout *Rollout, options TextOptions) string {
	rows := [][]string{{"SITE/RACK", "SERVERS", "VERIFIED", "RATE", "REMAINING", "STATES"}}
	addRow := func(label string, group *Group) {
		progress := fmt.Sprintf("%4s", FormatPercentage(group.GetFraction()))
		if options.HasProgressBars {
			progress += " " + terminal.FormatBar(group.GetFraction(), progressWidth)
		}
		rows = append(rows, []string{
			label, fmt.Sprintf("%7d", len(group.Servers)), progress,
			FormatRate(group.BytesPerSecond), group.DescribeTimeRemaining(), group.DescribeStates(),
		})
	}
	isSummary := rollout.HasManyRacks() && !options.ListsAllServers
	for _, site := range rollout.Children {
		addRow(site.Site, site)
		if options.OmitsRacks || isSummary {
			continue
		}
		for _, rack := range site.Children {
			addRow("  "+cmp.Or(rack.Rack, "(core)"), rack)
		}
	}
	if options.OmitsRacks || !isSummary {
		return FormatTable(rows)
	}
	lagging := rollout.ListLaggingRacks()
	for _, rack := range lagging {
		addRow(rack.Site+"/"+cmp.Or(rack.Rack, "(core)"), rack)
	}
	return FormatTable(rows) + fmt.Sprintf("%d of %d racks are listed, for their stragglers or their lag (--all lists every rack)\n", len(lagging), len(rollout.ListRacks()))
}

func formatServers(rollout *Rollout) string {
	rows := [][]string{{"SERVER", "SITE/RACK", "ADDRESS", "STATE", "ACTIVE", "VERIFIED", "HOOK", "HEALTH"}}
	for _, server := range rollout.Servers {
		rows = append(rows, []string{
			server.Name, server.Source.String(), server.Address, string(server.State),
			cmp.Or(server.ActiveRelease, "-"), FormatPercentage(server.GetFraction()), cmp.Or(string(server.HookState), "-"), cmp.Or(string(server.Health), "-"),
		})
	}
	addOptionalColumn := func(header string, getCell func(*Node) string) {
		if slices.ContainsFunc(rollout.Servers, func(server *Node) bool { return getCell(server) != "" }) {
			rows[0] = append(rows[0], header)
			for index, server := range rollout.Servers {
				rows[index+1] = append(rows[index+1], cmp.Or(getCell(server), "-"))
			}
		}
	}
	addOptionalColumn("VARIANT", func(server *Node) string { return server.Variant })
	addOptionalColumn("LABELS", func(server *Node) string { return string(server.Labels) })
	return FormatTable(rows)
}

func formatStragglers(rollout *Rollout, listsAll bool) string {
	listed := rollout.Stragglers
	if !listsAll {
		listed = listed[:min(len(listed), maxListedCount)]
	}
	rows := [][]string{{"STRAGGLER", "SITE/RACK", "STATE", "VERIFIED", "REASON"}}
	for _, straggler := range listed {
		rows = append(rows, []string{
			straggler.Name, straggler.Source.String(), string(straggler.State), FormatPercentage(straggler.GetFraction()), straggler.Explanation,
		})
	}
	return FormatTable(rows) + formatOmittedStragglers(rollout.Stragglers[len(listed):])
}

// formatOmittedStragglers counts the most frequent reasons of omitted.
func formatOmittedStragglers(omitted []*Node) string {
	if len(omitted) == 0 {
		return ""
	}
	groups := GroupByReason(omitted)
	slices.SortStableFunc(groups, func(a, b []*Node) int { return len(b) - len(a) })
	rows := [][]string{{fmt.Sprintf("and %d more (--all lists them), most often:", len(omitted))}}
	for _, group := range groups[:min(len(groups), maxOmittedReasonCount)] {
		rows = append(rows, []string{fmt.Sprintf("%6d  %s", len(group), group[0].Explanation)})
	}
	return FormatTable(rows)
}

// FormatHistory returns history as a table.
func FormatHistory(history *History) string {
	rows := [][]string{{"TIME", "ACTION", "RELEASE", "SIZE", "OUTCOME", "HELD BY", "OPERATOR", "SIGNER", "DETAIL"}}
	labels := map[string]string{history.ActiveRelease: "active", history.StagedRelease: "staged"}
	for _, entry := range history.Entries {
		size, detail := "-", entry.Detail
		if entry.Name != "" {
			size, detail = FormatSize(entry.SizeBytes), cmp.Or(detail, labels[entry.Name])
			delete(labels, entry.Name) // only the newest entry of a release is labelled
		}
		rows = append(rows, []string{
			FormatTime(entry.CreatedAt), string(entry.Action), cmp.Or(entry.Name, "-"), size, cmp.Or(string(entry.Outcome), "-"), entry.DescribeHolders(),
			cmp.Or(entry.Operator, "-"), entry.Signer, detail,
		})
	}
	text := FormatTable(rows)
	if len(history.Entries) == 0 {
		text = "No release has been published.\n"
	}
	if names := history.RetainedReleases; len(names) > 0 {
		text += "\n" + FormatTable([][]string{{"The origins keep " + JoinNames(names, maxListedCount) + "."}})
	}
	if len(history.OtherChannels) > 0 {
		text += "\n" + FormatTable([][]string{{fmt.Sprintf("This is channel %s; --channel selects %s.", history.Channel, JoinNames(history.OtherChannels, maxListedCount))}})
	}
	return text
}

// DescribeHolders returns how many nodes hold the entry's release, or "-" if it has no committed one.
func (e HistoryEntry) DescribeHolders() string {
	switch {
	case e.Name == "" || e.Action == record.ActionUpload:
		return "-"
	case e.CanRollBack, e.HolderCount > 0:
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
