package dashboard

import (
	"cmp"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
)

const (
	// attentionFilter is the value of the state filter that selects the stragglers.
	attentionFilter = "attention"
	// maxServerRowCount bounds the cost of a page. The filters reach the other servers.
	maxServerRowCount = 2000
)

// serversPage is the data of servers.html.
type serversPage struct {
	*page

	Search                  string
	Filters                 []filter
	Servers                 []serverRow
	MatchCount, ServerCount int
	IsTruncated             bool
}

// serverRow has the cells of one server. They are formatted here, because a
// function call in a template costs several times as much.
type serverRow struct {
	Name, Address, Location, State, ActiveRelease, Verified, Hook, Reason string
	// Channel is the one that the row describes, or empty for the selected one.
	Channel string
}

// filter is a select element. Its first option selects every server.
type filter struct {
	Name, Label, Value string
	Options            []filterOption
}

type filterOption struct {
	Value, Text string
}

// noReleaseFilter is the value of the release filter for servers that run none. No release has this name.
const noReleaseFilter = "\t"

// GetFilterValue returns the value of the release filter that selects the release called name.
func (*page) GetFilterValue(name string) string { return cmp.Or(name, noReleaseFilter) }

func buildServersPage(base *page) (string, any) {
	base.Path, base.Title = serversPath, "Servers"
	view := &serversPage{page: base, Search: strings.TrimSpace(base.query.Get("search")), Filters: listFilters(base)}
	matchesFilter := func(name string, values ...string) bool {
		return base.query.Get(name) == "" || slices.Contains(values, base.query.Get(name))
	}
	channels := []*fleetstatus.Channel{base.Channel}
	if view.Search != "" {
		channels = append(channels, base.allChannels...)
	}
	// A server is listed in the first of channels in which it matches, and in each later one in which it has another reason.
	listedReasons := map[*fleetstatus.NodeStatus][]string{}
	for _, channel := range channels {
		for _, server := range channel.Headline.Servers {
			described, reasons := newServerRow(server), listedReasons[server.Source]
			if channel != base.Channel {
				described.Channel = channel.Name
			}
			states := []string{described.State}
			if server.Explanation != "" {
				states = append(states, attentionFilter)
			}
			isMatch := matchesFilter("state", states...) && matchesFilter("rack", described.Location) &&
				matchesFilter("release", base.GetFilterValue(server.ActiveRelease)) && described.containsText(view.Search)
			if isMatch && len(reasons) == 0 {
				view.MatchCount++
			}
			if isMatch && (len(reasons) == 0 || described.Reason != "" && !slices.Contains(reasons, described.Reason)) {
				view.Servers, reasons = append(view.Servers, described), append(reasons, described.Reason)
			}
			listedReasons[server.Source] = reasons
		}
	}
	view.ServerCount, view.IsTruncated = len(listedReasons), len(view.Servers) > maxServerRowCount
	view.Servers = view.Servers[:min(len(view.Servers), maxServerRowCount)]
	return "servers.html", view
}

func newServerRow(server *fleetstatus.Node) serverRow {
	return serverRow{
		Name: server.Name, Address: server.Address, Location: server.Source.String(), State: string(server.State), ActiveRelease: server.ActiveRelease,
		Verified: fleetstatus.FormatPercentage(server.GetFraction()), Hook: string(server.HookState), Reason: cmp.Or(server.Explanation, server.Reason),
	}
}

func (r *serverRow) containsText(text string) bool {
	return text == "" || strings.Contains(strings.ToLower(r.Name+"\n"+r.Address+"\n"+r.Reason), strings.ToLower(text))
}

func listFilters(base *page) []filter {
	states := filter{Name: "state", Label: "State", Options: []filterOption{{"", "any"}, {attentionFilter, "needs attention"}}}
	for _, state := range fleetstatus.States {
		states.Options = append(states.Options, filterOption{string(state), string(state)})
	}
	racks := filter{Name: "rack", Label: "Rack", Options: []filterOption{{"", "any"}}}
	for _, group := range base.Rollout.ListRacks() {
		racks.Options = append(racks.Options, filterOption{group.String(), group.String()})
	}
	releases := filter{Name: "release", Label: "Runs", Options: []filterOption{{"", "any"}, {noReleaseFilter, "nothing"}}}
	for _, active := range base.Rollout.ListActiveReleases() {
		if active.Name != "" {
			releases.Options = append(releases.Options, filterOption{active.Name, active.Name})
		}
	}
	filters := []filter{states, racks, releases}
	for index := range filters {
		selected := &filters[index]
		// A value that matches nothing any more still shows why the list is empty.
		selected.Value = base.query.Get(selected.Name)
		if !slices.ContainsFunc(selected.Options, func(option filterOption) bool { return option.Value == selected.Value }) {
			selected.Options = append(selected.Options, filterOption{selected.Value, selected.Value})
		}
	}
	return filters
}
