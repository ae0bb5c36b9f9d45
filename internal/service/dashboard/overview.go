package dashboard

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/topology"
)

const (
	maxStragglerRowCount = 6
	maxSiteLinkRowCount  = 12
	// maxRecentCount limits the rollouts and the commands on the overview.
	maxRecentCount = 6
	// maxNamedCount limits the servers that are named for a release which few of them run.
	maxNamedCount = 8
)

// overviewPage is the data of overview.html.
type overviewPage struct {
	*page

	Notices  []notice
	Sections []section
	Charts   []*chart
	// ReportURL is that of the rollout which Charts show.
	ReportURL string
	// IsTrafficUnknown is set if the tracker's counters lack a part of the rollout's traffic.
	IsTrafficUnknown bool

	Stragglers, Infrastructure, SiteLinks, Reports, History table
}

// notice is a fact for the headline. Its Class is "warning", or empty for a deliberate setting.
type notice struct {
	Class, Title, Text string
}

func buildOverviewPage(base *page) (string, any) {
	rollout, reports := base.Rollout, base.listReports()
	base.Path, base.Title = overviewPath, string(rollout.Condition.Kind)
	reportIndex := slices.IndexFunc(reports, func(report rolloutreport.Report) bool {
		return rollout.Release != nil && report.IsOfRollout(rollout.Release)
	})
	// A tracker has no report of a rollout that it has missed.
	isTrafficUnknown := rollout.Release != nil && (reportIndex < 0 || reports[reportIndex].IsTrafficUnknown)
	view := &overviewPage{
		page: base, IsTrafficUnknown: isTrafficUnknown, Notices: listNotices(base), Sections: listSections(base),
		Stragglers: buildStragglerTable(base), Infrastructure: buildInfrastructureTable(base), SiteLinks: buildSiteLinkTable(rollout, isTrafficUnknown, base.query.Get("site")),
		History: buildHistoryTable(base, reports, maxRecentCount), Reports: buildReportTable(base, reports[:min(len(reports), maxRecentCount)]),
	}
	if len(reports) > maxRecentCount {
		view.Reports.MoreText, view.Reports.MoreURL = "All rollouts", base.BuildURL(rolloutsPath)
	}
	if rollout.Release == nil {
		return "overview.html", view
	}
	base.Title = fmt.Sprintf("%s %s %s", rollout.Condition.Kind, rollout.Release.Name, fleetstatus.FormatPercentage(rollout.GetFraction()))
	if reportIndex >= 0 {
		view.Charts, view.ReportURL = buildCharts(&reports[reportIndex]), buildReportURL(base, &reports[reportIndex])
	}
	return "overview.html", view
}

func listNotices(base *page) []notice {
	var notices []notice
	limits := base.snapshot.DescribeLimits()
	for _, other := range base.Channel.ListOtherRollouts() {
		notices = append(notices, notice{"", "Also", other.Describe()})
	}
	if problem := base.snapshot.DescribeGroup().Problem; problem != "" {
		notices = append(notices, notice{"warning", "Commands fail", problem})
	}
	if base.snapshot.State.Limits.IsPaused {
		notices = append(notices, notice{"warning", "Paused", limits.PauseChange.Describe()})
	}
	if caps := base.snapshot.DescribeCaps(); caps != "" {
		notices = append(notices, notice{"", "Capped", caps})
	}
	for _, rollout := range base.Channel.Rollouts {
		if rollout.Release.IsRollback {
			cause := rollout.LastChange.Describe()
			if rollout.Role == fleetstatus.RoleActive && base.Channel.RolledBackRelease != "" {
				cause = ", since the plan of " + base.Channel.RolledBackRelease + " has failed"
			}
			notices = append(notices, notice{"", "Rolled back", "to " + rollout.ReleaseName + cause})
		}
	}
	return notices
}

// IsMinority reports whether so few servers run release that the overview names them.
func (p *overviewPage) IsMinority(release fleetstatus.ActiveRelease) bool {
	return len(release.ServerNames) <= maxNamedCount && len(release.ServerNames) < len(p.Rollout.Servers)
}

// DescribeTraffic returns the copies of the release that have crossed link, and its current rate.
func (p *overviewPage) DescribeTraffic(link fleetstatus.Link) string {
	text := fmt.Sprintf("%.2f×", link.Copies)
	if p.IsTrafficUnknown {
		text = "unknown"
	}
	if link.BytesPerSecond > 0 {
		text += " · " + fleetstatus.FormatRate(link.BytesPerSecond)
	}
	return text
}

// ListStates returns the states that any server has.
func (p *overviewPage) ListStates() []fleetstatus.State {
	var states []fleetstatus.State
	for _, state := range fleetstatus.States {
		if p.Rollout.StateCounts[state] > 0 {
			states = append(states, state)
		}
	}
	return states
}

// buildStragglerTable has one row for each origin, and one for the servers of each state and reason.
func buildStragglerTable(base *page) table {
	stragglers := base.Rollout.Stragglers
	var groups [][]*fleetstatus.Node
	serverCount := 0
	for _, group := range fleetstatus.GroupByReason(stragglers) {
		var servers []*fleetstatus.Node
		for _, node := range group {
			if node.Source.IsOrigin {
				groups = append(groups, []*fleetstatus.Node{node})
			} else {
				servers = append(servers, node)
			}
		}
		if len(servers) > 0 {
			groups, serverCount = append(groups, servers), serverCount+len(servers)
		}
	}
	result := table{
		Title:   "Needs attention",
		Columns: []column{{"Node", "name"}, {"Rack", "label"}, {"State", "state"}, {"Verified", "number"}, {"Reason", "text"}},
	}
	for _, group := range groups[:min(len(groups), maxStragglerRowCount)] {
		first, racks := group[0], map[topology.Location]bool{}
		for _, node := range group {
			racks[node.Source.Location] = true
		}
		name, location := first.Name, first.Source.String()
		if otherCount := len(group) - 1; otherCount > 0 {
			name += fmt.Sprintf(" and %d more", otherCount)
		}
		if len(racks) > 1 {
			location = fleetstatus.FormatCount(len(racks), "rack")
		}
		key := first.GetReasonKey()
		if first.Source.IsOrigin {
			key = first.Name + " " + first.Address
		}
		result.Rows = append(result.Rows, row{Key: key, Cells: []string{
			name, location, string(first.State), fleetstatus.FormatPercentage(first.GetFraction()), first.Explanation,
		}})
	}
	if len(stragglers) > len(result.Rows) {
		result.MoreText, result.MoreURL = fmt.Sprintf("List all %d", serverCount), base.BuildURL(serversPath, "state", attentionFilter)
	}
	return result
}

func buildInfrastructureTable(base *page) table {
	result := table{Title: "Trackers and origins", Columns: []column{{"Node", "name"}, {"Role", "label"}, {"State", "state"}, {"Detail", "text"}}}
	result.Note = "Tracker group: " + base.snapshot.DescribeGroup().Describe() + "."
	for _, member := range base.snapshot.Group.Members {
		result.Rows = append(result.Rows, row{Key: member.Address, Cells: []string{member.Address, "tracker", member.Role, ""}})
	}
	for _, origin := range base.Rollout.Origins {
		result.Rows = append(result.Rows, row{Key: origin.Name + " " + origin.Address, Cells: []string{
			origin.Name, "origin", origin.DescribeReadiness(), cmp.Or(origin.Reason, "at "+origin.Source.String()),
		}})
	}
	if len(base.Rollout.Origins) == 0 {
		result.Rows = append(result.Rows, row{Cells: []string{"none", "origin", "not ready", "A publication needs an origin."}})
	}
	return result
}

// buildSiteLinkTable lists the links of site or, if it is empty, up to maxSiteLinkRowCount of all sites.
func buildSiteLinkTable(rollout *fleetstatus.Rollout, isTrafficUnknown bool, site string) table {
	result := table{
		Title: "Site links", EmptyText: "This release has crossed no site link.",
		Columns: []column{{"Direction", "name"}, {"Rate", "number"}, {"This release", "number"}, {"Copies", "number"}},
	}
	if isTrafficUnknown {
		result.EmptyText = "Unknown: this tracker has missed traffic of this release."
	}
	links := slices.DeleteFunc(slices.Clone(rollout.Links), func(link fleetstatus.Link) bool {
		return link.Kind != fleetstatus.LinkSite || link.ReleaseBytes <= 0 && link.BytesPerSecond <= 0 || site != "" && link.From != site && link.To != site
	})
	if site == "" && rollout.HasManyRacks() && len(links) > maxSiteLinkRowCount {
		slices.SortStableFunc(links, func(a, b fleetstatus.Link) int { return cmp.Compare(b.ReleaseBytes, a.ReleaseBytes) })
		result.Note = fmt.Sprintf("The %d of %d directions with most bytes of this release.", maxSiteLinkRowCount, len(links))
		links = links[:maxSiteLinkRowCount]
	}
	for _, link := range links {
		size, copyCount := fleetstatus.FormatSize(link.ReleaseBytes), fmt.Sprintf("%.2f", link.Copies)
		if isTrafficUnknown {
			size, copyCount = "unknown", "unknown"
		}
		result.Rows = append(result.Rows, row{Key: link.String(), Cells: []string{link.String(), fleetstatus.FormatRate(link.BytesPerSecond), size, copyCount}})
	}
	return result
}
