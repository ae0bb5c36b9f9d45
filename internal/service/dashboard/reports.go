package dashboard

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
)

// rolloutsPage is the data of rollouts.html.
type rolloutsPage struct {
	*page

	Reports, History table
}

func buildRolloutsPage(base *page) (string, any) {
	base.Path, base.Title = rolloutsPath, "Rollouts"
	reports := base.listReports()
	return "rollouts.html", rolloutsPage{page: base, Reports: buildReportTable(base, reports), History: buildHistoryTable(base, reports, math.MaxInt)}
}

// listReports returns the reports of the selected channel, newest first.
func (p *page) listReports() []rolloutreport.Report {
	return p.source.ListReports(func(report *rolloutreport.Report) bool { return report.Channel == p.Channel.Name })
}

func buildReportURL(base *page, report *rolloutreport.Report) string {
	return base.BuildURL(reportPath, "id", strconv.FormatInt(report.ID, 10))
}

func buildReportTable(base *page, reports []rolloutreport.Report) table {
	result := table{
		Title: "Rollouts", EmptyText: "This tracker has seen no rollout.",
		Columns: []column{{"Release", "name"}, {"Result", "state"}, {"Started", "label"}, {"Duration", "number"}, {"Servers", "number"}, {"Limited by", "label"}},
	}
	reports = rolloutreport.ApplyOutcomes(reports, base.snapshot, base.source.ListRecords(base.Channel.Name), base.Channel.Name)
	for index := range reports {
		report, url := &reports[index], buildReportURL(base, &reports[index])
		name := report.Release
		if report.IsRollback {
			name += " (rollback)"
		}
		duration, cause := cmp.Or(report.DescribeDuration(), "unknown"), report.LimitedBy.Describe()
		if cause == "" && report.IsTrafficUnknown {
			cause = "unknown"
		}
		result.Rows = append(result.Rows, row{Key: url, URL: url, Cells: []string{
			name, report.State.Describe(), report.DescribeStart(), duration,
			fmt.Sprintf("%d of %d", report.DoneCount, report.ServerCount), cause,
		}})
	}
	return result
}

func buildHistoryTable(base *page, reports []rolloutreport.Report, maxCount int) table {
	result := table{
		Title: "Commands", EmptyText: "No command has been issued.",
		Columns: []column{{"Command", "name"}, {"Time", "label"}, {"Operator", "label"}, {"Outcome", "label"}, {"Held by", "number"}, {"Detail", "text"}},
	}
	entries := base.snapshot.DescribeHistory(base.source.ListRecords(base.Channel.Name), base.Channel.Name, rolloutreport.NewOutcomeFinder(reports)).Entries
	for _, entry := range entries[:min(len(entries), maxCount)] {
		result.Rows = append(result.Rows, row{Key: entry.Position.String(), Cells: []string{
			strings.TrimSpace(string(entry.Action) + " " + entry.Name), fleetstatus.FormatTime(entry.CreatedAt),
			cmp.Or(entry.Operator, entry.Signer), strings.ReplaceAll(string(entry.Outcome), "_", " "), entry.DescribeHolders(), entry.Detail,
		}})
	}
	if len(entries) > maxCount {
		result.MoreText, result.MoreURL = fmt.Sprintf("All %d commands", len(entries)), base.BuildURL(rolloutsPath)+"#commands"
	}
	return result
}

// reportPage is the data of report.html.
type reportPage struct {
	*page

	Report *rolloutreport.Report
	Charts []*chart
	Tables []table
}

func buildReportPage(base *page) (string, any) {
	base.Path = rolloutsPath
	reports := base.source.ListReports(func(report *rolloutreport.Report) bool {
		return strconv.FormatInt(report.ID, 10) == base.query.Get("id")
	})
	if len(reports) == 0 {
		return base.buildErrorPage(http.StatusNotFound, "No such report", fmt.Sprintf("This tracker keeps the reports of the last %d rollouts.", rolloutreport.MaxReportCount))
	}
	reports = rolloutreport.ApplyOutcomes(reports, base.snapshot, base.source.ListRecords(reports[0].Channel), reports[0].Channel)
	view := reportPage{page: base, Report: &reports[0], Charts: buildCharts(&reports[0])}
	base.Title = "Report of " + view.Report.Release
	for _, source := range view.Report.ListTables() {
		converted := table{Title: source.Title}
		for index, title := range source.Header {
			class := "number"
			if index == 0 {
				class = "name"
			} else if index == len(source.Header)-1 && source.HasTextColumn {
				class = "text"
			}
			converted.Columns = append(converted.Columns, column{title, class})
		}
		for _, cells := range source.Rows {
			converted.Rows = append(converted.Rows, row{Key: cells[0], Cells: cells})
		}
		view.Tables = append(view.Tables, converted)
	}
	return "report.html", view
}
