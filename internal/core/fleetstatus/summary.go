package fleetstatus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/topology"
)

const (
	// stragglerLag is the share of the release by which a straggler trails the median server.
	stragglerLag = 0.10
	// slowRackLag is the share of the release by which a slow rack trails the fastest one.
	slowRackLag = 0.03
)

// Group aggregates the servers of a rack, a site or the fleet.
type Group struct {
	topology.Location // Rack is empty for a site; both fields are empty for the fleet

	Servers       []*Node // ordered by location, then name
	StateCounts   map[State]int
	VerifiedBytes int64
	TotalBytes    int64
	// BytesPerSecond is the mean rate of the downloading servers.
	BytesPerSecond int64
	// TimeRemaining is the estimate for the slowest rack. It is zero if no server is making progress.
	TimeRemaining time.Duration
	Children      []*Group // the racks of a site, or the sites of the fleet
}

// Straggler is a node that needs attention.
type Straggler struct {
	*Node

	Explanation string // Node.Reason, or else the cause that the other fields show
}

// Summary is the aggregated form of a Fleet.
type Summary struct {
	Group

	Stragglers []Straggler // failed first, then unreachable, then by progress
	// SlowestRack is nil unless one rack is noticeably behind another.
	SlowestRack *Group
	// LowestRackFraction is the progress of the median reachable server in the rack where that is lowest.
	LowestRackFraction float64
}

// Summarize aggregates fleet, whose servers are ordered by location. The result points into fleet.
func Summarize(fleet *Fleet) *Summary {
	servers := listPointers(fleet.Servers)
	summary := &Summary{Group: *newGroup(topology.Location{}, servers)}
	summary.split(func(node *Node) topology.Location { return topology.Location{Site: node.Site} })
	summary.TimeRemaining = 0
	for _, site := range summary.Children {
		site.split((*Node).GetLocation)
		site.TimeRemaining = 0
		for _, rack := range site.Children {
			site.TimeRemaining = max(site.TimeRemaining, rack.TimeRemaining)
		}
		summary.TimeRemaining = max(summary.TimeRemaining, site.TimeRemaining)
	}

	nodes := slices.Concat(listPointers(fleet.Origins), servers)
	summary.Stragglers = findStragglers(nodes, computeMedianFraction(servers))
	summary.SlowestRack, summary.LowestRackFraction = findSlowestRack(summary.ListRacks())
	return summary
}

// ListRacks returns the racks of every site.
func (s *Summary) ListRacks() []*Group {
	var racks []*Group
	for _, site := range s.Children {
		racks = append(racks, site.Children...)
	}
	return racks
}

// findSlowestRack compares racks by their median reachable server, so that one dead or slow server does not decide.
func findSlowestRack(racks []*Group) (slowest *Group, lowest float64) {
	lowest, highest := 1.0, 0.0
	for _, rack := range racks {
		reachable := slices.DeleteFunc(slices.Clone(rack.Servers), func(server *Node) bool { return server.State == StateUnreachable })
		if len(reachable) == 0 {
			continue
		}
		fraction := computeMedianFraction(reachable)
		if highest = max(highest, fraction); fraction < lowest {
			slowest, lowest = rack, fraction
		}
	}
	if highest-lowest < slowRackLag {
		slowest = nil
	}
	return slowest, min(lowest, highest)
}

// GetFraction returns the verified share of the target release, from 0 to 1.
func (g *Group) GetFraction() float64 { return computeFraction(g.VerifiedBytes, g.TotalBytes) }

// GetFraction returns the verified share of the target release, from 0 to 1.
func (n *Node) GetFraction() float64 { return computeFraction(n.VerifiedBytes, n.TotalBytes) }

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

// ActiveRelease counts the servers that run one release.
type ActiveRelease struct {
	Name        string `json:"name"` // empty before the first activation
	ServerCount int    `json:"server_count"`
}

// CountActiveReleases returns the releases that the servers run, by name.
func (g *Group) CountActiveReleases() []ActiveRelease {
	counts := map[string]int{}
	for _, server := range g.Servers {
		counts[server.ActiveRelease]++
	}
	releases := []ActiveRelease{}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		releases = append(releases, ActiveRelease{Name: name, ServerCount: counts[name]})
	}
	return releases
}

func newGroup(location topology.Location, servers []*Node) *Group {
	group := &Group{Location: location, Servers: servers, StateCounts: map[State]int{}}
	var totalRate, remainingBytes int64
	for _, server := range servers {
		group.StateCounts[server.State]++
		group.VerifiedBytes += server.VerifiedBytes
		group.TotalBytes += server.TotalBytes
		if server.State == StateDownloading {
			totalRate += server.BytesPerSecond
			remainingBytes += server.TotalBytes - server.VerifiedBytes
		}
	}
	if totalRate > 0 && remainingBytes > 0 {
		group.BytesPerSecond = totalRate / int64(group.StateCounts[StateDownloading])
		const maxSeconds = 365 * 24 * 3600 // keeps a nearly stalled download from overflowing time.Duration
		group.TimeRemaining = time.Duration(min(remainingBytes/totalRate+1, maxSeconds)) * time.Second
	}
	return group
}

// split creates one child for each run of servers with the same key.
func (g *Group) split(getKey func(*Node) topology.Location) {
	start := 0
	for index, server := range g.Servers {
		if index+1 == len(g.Servers) || getKey(g.Servers[index+1]) != getKey(server) {
			g.Children = append(g.Children, newGroup(getKey(server), g.Servers[start:index+1]))
			start = index + 1
		}
	}
}

func findStragglers(nodes []*Node, medianFraction float64) []Straggler {
	var stragglers []Straggler
	for _, node := range nodes {
		if explanation := explainStraggler(node, medianFraction); explanation != "" {
			stragglers = append(stragglers, Straggler{Node: node, Explanation: explanation})
		}
	}
	severities := map[State]int{StateFailed: 2, StateUnreachable: 1}
	slices.SortStableFunc(stragglers, func(a, b Straggler) int {
		return cmp.Or(cmp.Compare(severities[b.State], severities[a.State]), cmp.Compare(a.GetFraction(), b.GetFraction()))
	})
	return stragglers
}

func explainStraggler(node *Node, medianFraction float64) string {
	switch lag := medianFraction - node.GetFraction(); {
	case node.Reason != "":
		return node.Reason
	case node.HookState == HookFailed:
		return "activation hook failed"
	case node.State == StateFailed || node.State == StateUnreachable:
		return "no reason reported"
	case node.State == StateDownloading && (lag > stragglerLag || medianFraction == 1 && lag > 0):
		return FormatPercentage(lag) + " behind the median server"
	default:
		return ""
	}
}

func computeMedianFraction(servers []*Node) float64 {
	if len(servers) == 0 {
		return 0
	}
	fractions := make([]float64, len(servers))
	for index, server := range servers {
		fractions[index] = server.GetFraction()
	}
	slices.Sort(fractions)
	return fractions[len(fractions)/2]
}

func computeFraction(part, total int64) float64 {
	if total <= 0 {
		return 0
	}
	return float64(part) / float64(total)
}

func listPointers[T any](values []T) []*T {
	pointers := make([]*T, len(values))
	for index := range values {
		pointers[index] = &values[index]
	}
	return pointers
}
