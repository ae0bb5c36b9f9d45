package rolloutreport

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/timeuse"
	"rackswarm/internal/format/record"
)

// minListedShare is the least share of the time for which an activity or a bottleneck has a row.
const minListedShare = 0.01

// FormatSeconds formats a duration with at least two significant digits, and 0 as "-".
func FormatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	switch {
	case duration <= 0:
		return "-"
	case duration < time.Second:
		return duration.Round(time.Millisecond).String()
	case duration < time.Minute:
		return duration.Round(100 * time.Millisecond).String()
	default:
		return duration.Round(time.Second).String()
	}
}

// DescribeDuration returns the duration, or "" if the start is unknown.
func (r *Report) DescribeDuration() string {
	switch {
	case r.IsPartial:
		return ""
	case r.IsEndLate && r.State != StateInProgress:
		return "at most " + FormatSeconds(r.DurationSeconds)
	}
	return FormatSeconds(r.DurationSeconds)
}

// DescribeState returns the state with its duration, such as "completed after 8m41s".
func (r *Report) DescribeState() string {
	duration := cmp.Or(r.DescribeDuration(), "an unknown time")
	if r.State == StateInProgress {
		return "in progress for " + duration
	}
	return fmt.Sprintf("%s after %s", r.State, duration)
}

// DescribeStart returns the time of the start or, if the tracker has missed that, its upper bound.
func (r *Report) DescribeStart() string {
	if r.IsPartial {
		return "before " + fleetstatus.FormatTime(r.StartedAt)
	}
	return fleetstatus.FormatTime(r.StartedAt)
}

// DescribeCommand returns "publication" or "rollback".
func (r *Report) DescribeCommand() string {
	if r.IsRollback {
		return "rollback"
	}
	return "publication"
}

// Describe returns the state as words.
func (s State) Describe() string { return strings.ReplaceAll(string(s), "_", " ") }

// Describe returns the cause as words.
func (c Cause) Describe() string { return strings.ReplaceAll(string(c), "_", " ") }

// ListFacts returns the headline of the report, as pairs of a label and a value.
func (r *Report) ListFacts() [][]string {
	release := fmt.Sprintf("%s (%s)", r.Release, fleetstatus.FormatSize(r.SizeBytes))
	if r.TotalSizeBytes > 0 {
		release = fmt.Sprintf("%s (%s in all variants, a mean of %s per server)", r.Release, fleetstatus.FormatSize(r.TotalSizeBytes), fleetstatus.FormatSize(r.SizeBytes))
	}
	if r.Channel != record.DefaultChannel {
		release += " in channel " + r.Channel
	}
	servers := fmt.Sprintf("%d of %d done", r.DoneCount, r.ServerCount)
	if len(r.UnfinishedServers) > 0 && r.DoneCount > 0 {
		names := r.UnfinishedServers[:min(len(r.UnfinishedServers), maxSlowestCount)]
		if servers += "; unfinished: " + strings.Join(names, ", "); len(names) < r.ServerCount-r.DoneCount {
			servers += fmt.Sprintf(", and %d more", r.ServerCount-r.DoneCount-len(names))
		}
	}
	initiator := "by " + cmp.Or(r.Operator, "an unknown operator")
	if r.RolledBackRelease != "" {
		initiator = "after the plan of " + r.RolledBackRelease + " failed"
	}
	facts := [][]string{
		{"Release", release},
		{"Started", fmt.Sprintf("%s, %s %s", r.DescribeStart(), r.DescribeCommand(), initiator)},
		{"Result", r.DescribeState()},
		{"Servers", servers},
	}
	if r.Limit != nil {
		facts = append(facts, []string{"Limit", fmt.Sprintf("at most %s, so it took at least %.2f times that: %s", FormatSeconds(r.Limit.Seconds), r.Limit.Ratio, r.Limit.Basis)})
	}
	if len(r.TimeUse) > 0 {
		facts = append(facts, []string{"Up to 90%", r.describeKindShares()})
	}
	if len(r.SlowestServers) > 0 && r.SlowestServers[0].HasFailed {
		facts = append(facts, []string{"Failure", r.SlowestServers[0].Name + ": " + cmp.Or(r.SlowestServers[0].Reason, "no reason reported")})
	}
	if r.MedianServer != nil && r.LastServer != nil {
		facts = append(facts, []string{"Median server", r.MedianServer.describeTimes()}, []string{"Last server", r.LastServer.describeTimes()})
	}
	byteCounts := "unknown"
	if r.Bytes != nil {
		byteCounts = fmt.Sprintf("%s transferred, %s saved (%s reused, %s by deltas and compression)",
			fleetstatus.FormatSize(r.Bytes.TransferredBytes), fleetstatus.FormatSize(r.Bytes.SavedBytes),
			fleetstatus.FormatSize(r.Bytes.ReusedBytes), fleetstatus.FormatSize(r.Bytes.EncodingSavedBytes))
	}
	facts = append(facts, []string{"Bytes per copy", byteCounts})
	if len(r.Bottlenecks) > 0 && r.LimitedBy != "" {
		facts = append(facts, []string{"Limited by", r.LimitedBy.Describe() + ": " + r.Bottlenecks[0].Detail})
	} else if r.IsTrafficUnknown {
		facts = append(facts, []string{"Limited by", "unknown"})
	}
	if r.IsPartial {
		facts = append(facts, []string{"Incomplete", "the rollout began while the tracker was stopped, paused or cut off; times and traffic count from its return"})
	}
	if r.IsEndLate {
		facts = append(facts, []string{"Incomplete", "most servers finished while the tracker was stopped, paused or cut off; they are dated at its return"})
	}
	if r.UnobservedSeconds > 0 {
		facts = append(facts, []string{"Incomplete", fmt.Sprintf("the tracker was not running for %s; events of that time are dated at its end", FormatSeconds(r.UnobservedSeconds))})
	}
	if r.IsTrafficUnknown && !r.IsIncomplete() && r.UnobservedSeconds == 0 {
		facts = append(facts, []string{"Incomplete", "servers downloaded while the tracker received no reports from them"})
	}
	return facts
}

// describeKindShares returns, for example, "3% computing, 40% sending, 1% disk, 56% waiting".
func (r *Report) describeKindShares() string {
	shares := map[timeuse.Kind]float64{}
	for _, use := range r.TimeUse {
		shares[use.Kind] += use.Share
	}
	var parts []string
	for _, kind := range timeuse.Kinds {
		parts = append(parts, fmt.Sprintf("%.0f%% %s", 100*shares[kind], kind))
	}
	return strings.Join(parts, ", ")
}

func (u TimeUse) describeActivity() string {
	if u.Kind == timeuse.KindComputing || u.Kind == timeuse.KindDisk {
		return string(u.Kind)
	}
	return fmt.Sprintf("%s: %s", u.Kind, u.Activity)
}

// describeDelay joins the measured cause and the server's own reason.
func (s *Server) describeDelay() string {
	if s.DelayCause == "" {
		return cmp.Or(s.Reason, "-")
	}
	return strings.TrimSuffix(fmt.Sprintf("%s: %s; %s", strings.ReplaceAll(string(s.DelayCause), "_", " "), s.DelayDetail, s.Reason), "; ")
}

func (s *Server) describeTimes() string {
	text := fmt.Sprintf("%s, downloaded after %s", s.Name, FormatSeconds(s.DownloadedSeconds))
	if s.ActivatedSeconds > 0 {
		text += ", active after " + FormatSeconds(s.ActivatedSeconds)
	}
	return text
}

// Table is a part of a report, as text cells.
type Table struct {
	Title  string
	Header []string
	Rows   [][]string
	// HasTextColumn is set if the last column holds sentences.
	HasTextColumn bool
}

// ListTables returns the details of the report. It omits empty tables.
func (r *Report) ListTables() []Table {
	phases := Table{Title: "Phases", Header: []string{"Phase", "Began", "Ended", "Duration", "Half", "90%", "Last"}}
	for _, phase := range r.Phases {
		ended := "-"
		if !phase.EndedAt.IsZero() {
			ended = phase.EndedAt.UTC().Format(time.TimeOnly)
		}
		phases.Rows = append(phases.Rows, []string{
			string(phase.Name), phase.StartedAt.UTC().Format(time.TimeOnly), ended, FormatSeconds(phase.DurationSeconds),
			FormatSeconds(phase.HalfSeconds), FormatSeconds(phase.NinetyPercentSeconds), FormatSeconds(phase.LastSeconds),
		})
	}
	uses := Table{Title: "Where the time went, until 90% had finished", Header: []string{"Time up to 90%", "Share", "Mean", "A server was"}, HasTextColumn: true}
	for _, use := range r.TimeUse {
		if use.Share >= minListedShare {
			uses.Rows = append(uses.Rows, []string{use.describeActivity(), fmt.Sprintf("%.0f%%", 100*use.Share), FormatSeconds(use.Seconds), use.Detail})
		}
	}
	bottlenecks := Table{Title: "What limited it", Header: []string{"Limit", "For", "Detail"}, HasTextColumn: true}
	for _, bottleneck := range r.Bottlenecks {
		if bottleneck.Seconds >= minListedShare*r.DurationSeconds {
			bottlenecks.Rows = append(bottlenecks.Rows, []string{bottleneck.Cause.Describe(), FormatSeconds(bottleneck.Seconds), bottleneck.Detail})
		}
	}
	servers := Table{Title: "Slowest servers", Header: []string{"Slowest server", "Site/rack", "Downloaded", "Active", "Reason"}, HasTextColumn: true}
	for _, server := range r.SlowestServers {
		servers.Rows = append(servers.Rows, []string{
			server.Name, server.Location, FormatSeconds(server.DownloadedSeconds), FormatSeconds(server.ActivatedSeconds), server.describeDelay(),
		})
	}
	links := Table{Title: "Links", Header: []string{"Link", "Bytes", "Copies", "Mean", "Peak", "Use"}}
	for _, link := range r.Links {
		links.Rows = append(links.Rows, []string{
			link.String(), fleetstatus.FormatSize(link.Bytes), fmt.Sprintf("%.2f", link.Copies),
			fleetstatus.FormatRate(link.MeanBytesPerSecond), fleetstatus.FormatRate(link.PeakBytesPerSecond), fleetstatus.FormatPercentage(link.Utilization),
		})
	}
	var tables []Table
	for _, table := range []Table{phases, uses, bottlenecks, servers, links} {
		if len(table.Rows) > 0 {
			tables = append(tables, table)
		}
	}
	return tables
}

// FormatReport returns report as text, followed by one line for each of earlier.
// The text contains no control sequences.
func FormatReport(report *Report, earlier []Report) string {
	facts := report.ListFacts()
	for _, other := range earlier {
		facts = append(facts, []string{"Earlier", fmt.Sprintf("%s started %s, %s", other.DescribeCommand(), other.DescribeStart(), other.DescribeState())})
	}
	for _, fact := range facts {
		fact[0] += ":"
	}
	sections := []string{fleetstatus.FormatTable(facts)}
	for _, table := range report.ListTables() {
		header := make([]string, len(table.Header))
		for index, title := range table.Header {
			header[index] = strings.ToUpper(title)
		}
		sections = append(sections, fleetstatus.FormatTable(append([][]string{header}, table.Rows...)))
	}
	return strings.Join(sections, "\n")
}
