package dashboard

import (
	"cmp"
	"net/url"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// The paths of the pages. They are relative, so that a reverse proxy can add a prefix.
const (
	overviewPath = "./"
	serversPath  = "servers"
	rolloutsPath = "rollouts"
	reportPath   = "report"
)

// page is what every page has: the header, and the channel that it shows.
type page struct {
	Now   time.Time
	Title string
	// Channels are all channels, Channel is the selected one, and Rollout is its headline. All are nil until the tracker is ready.
	Channels     []*fleetstatus.Channel
	ChannelNames []string // all, if Channels omits some
	Channel      *fleetstatus.Channel
	Rollout      *fleetstatus.Rollout
	Warnings     []fleetstatus.Warning
	Path         string // of the navigation entry to which the page belongs

	source      Source
	snapshot    *fleetstatus.Snapshot
	allChannels []*fleetstatus.Channel
	query       url.Values
	statusCode  int
}

// maxChannelCardCount limits page.Channels to the selected channel and the most urgent others.
const maxChannelCardCount = 12

// selectChannel selects the channel that the query names, or else the first one.
func (p *page) selectChannel(snapshot *fleetstatus.Snapshot) {
	p.snapshot, p.Warnings = snapshot, snapshot.ListWarnings(p.Now)
	names := snapshot.ListChannelNames()
	p.Channel = snapshot.DescribeChannel(cmp.Or(p.query.Get("channel"), names[0]))
	p.Rollout = p.Channel.Headline
	if !slices.Contains(names, p.Channel.Name) {
		names = append(names, p.Channel.Name) // so that the page links to the channels that exist
	}
	for _, name := range names {
		if name == p.Channel.Name {
			p.Channels = append(p.Channels, p.Channel)
		} else {
			p.Channels = append(p.Channels, snapshot.DescribeChannel(name))
		}
	}
	if p.allChannels = slices.Clone(p.Channels); len(p.Channels) > maxChannelCardCount {
		p.ChannelNames, p.Channels = names, slices.DeleteFunc(p.Channels, func(channel *fleetstatus.Channel) bool { return channel == p.Channel })
		slices.SortStableFunc(p.Channels, fleetstatus.CompareChannelUrgency)
		p.Channels = slices.Insert(p.Channels[:maxChannelCardCount-1], 0, p.Channel)
	}
}

// CountUnreachable returns the unreachable servers of channel that are not cordoned.
func (*page) CountUnreachable(channel *fleetstatus.Channel) int {
	return len(channel.Headline.ListServers(func(server *fleetstatus.Node) bool {
		return server.State == fleetstatus.StateUnreachable && !server.IsCordoned
	}))
}

// HasChannels reports whether the fleet uses a channel other than the default one.
func (p *page) HasChannels() bool {
	return slices.ContainsFunc(p.Channels, func(channel *fleetstatus.Channel) bool { return channel.Name != record.DefaultChannel })
}

// BuildURL returns the URL of path in the selected channel. parameters alternate between names and values.
func (p *page) BuildURL(path string, parameters ...string) string {
	query := url.Values{}
	if p.HasChannels() {
		query.Set("channel", p.Channel.Name)
	}
	for pair := range slices.Chunk(parameters, 2) {
		query.Set(pair[0], pair[1])
	}
	if len(query) == 0 {
		return path
	}
	return path + "?" + query.Encode()
}

// ListNavigation returns the links of the header.
func (p *page) ListNavigation() []navigationLink {
	links := []navigationLink{{Text: "Overview", URL: overviewPath}, {Text: "Servers", URL: serversPath}, {Text: "Rollouts", URL: rolloutsPath}}
	for index, link := range links {
		links[index].IsCurrent, links[index].URL = link.URL == p.Path, p.BuildURL(link.URL)
	}
	return links
}

type navigationLink struct {
	Text, URL string
	IsCurrent bool
}

// errorPage is the data of error.html.
type errorPage struct {
	*page

	Message string
}

func (p *page) buildErrorPage(statusCode int, title, message string) (string, any) {
	p.statusCode, p.Title = statusCode, title
	return "error.html", errorPage{page: p, Message: message}
}

// table is the data of the template "table". A narrow screen shows each row as a block.
type table struct {
	Title   string
	Columns []column
	Rows    []row
	// EmptyText replaces a table without rows.
	EmptyText string
	Note      string // follows the rows
	// MoreText and MoreURL link to the rows that are omitted.
	MoreText, MoreURL string
}

// column has one of the classes of style.css: name, number, label, text or state.
type column struct {
	Title, Class string
}

type row struct {
	Key   string // identifies the row across updates
	URL   string // of the first cell, or empty
	Cells []string
}
