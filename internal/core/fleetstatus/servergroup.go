package fleetstatus

import (
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

// Group aggregates the servers of a rack, a site or the fleet.
type Group struct {
	topology.Location `json:"-"` // Rack is empty for a site; both fields are empty for the fleet

	StateCounts   map[State]int `json:"state_counts"`
	VerifiedBytes int64         `json:"verified_bytes"`
	TotalBytes    int64         `json:"total_bytes"`

	Servers     []*Node       `json:"-"` // ordered by location, then name
	Children    []*Group      `json:"-"` // the racks of a site, or the sites of the fleet
	PhaseCounts map[Phase]int `json:"-"`
	// BytesPerSecond is the mean rate of the downloading servers.
	BytesPerSecond int64 `json:"-"`
	// TimeRemaining estimates the download and the hooks of the slowest rack. It is zero if no server is
	// making progress. IsTimeLowerBound is set if it omits hooks, because none has succeeded in a rack.
	TimeRemaining    time.Duration `json:"-"`
	IsTimeLowerBound bool          `json:"-"`
}

func getSiteKey(node *Node) topology.Location { return topology.Location{Site: node.Site} }

func getRackKey(node *Node) topology.Location { return node.Source.Location }

// newGroup aggregates servers, with one level of children for each of getKeys.
func newGroup(location topology.Location, servers []*Node, getKeys ...func(*Node) topology.Location) *Group {
	group := &Group{Location: location, Servers: servers, StateCounts: map[State]int{}, PhaseCounts: map[Phase]int{}}
	var totalRate, remainingBytes int64
	childStart := 0
	for index, server := range servers {
		group.StateCounts[server.State]++
		group.PhaseCounts[server.Phase]++
		group.VerifiedBytes += server.VerifiedBytes
		group.TotalBytes += server.TotalBytes
		if server.Phase == PhaseDownloading {
			totalRate += server.BytesPerSecond
			remainingBytes += server.TotalBytes - server.VerifiedBytes
		}
		if len(getKeys) > 0 && (index+1 == len(servers) || getKeys[0](servers[index+1]) != getKeys[0](server)) {
			child := newGroup(getKeys[0](server), servers[childStart:index+1], getKeys[1:]...)
			group.Children, childStart = append(group.Children, child), index+1
			group.TimeRemaining, group.IsTimeLowerBound = max(group.TimeRemaining, child.TimeRemaining), group.IsTimeLowerBound || child.IsTimeLowerBound
		}
	}
	var downloadTime time.Duration
	if totalRate > 0 {
		const maxSeconds = 365 * 24 * 3600 // keeps a nearly stalled download from overflowing time.Duration
		group.BytesPerSecond = max(totalRate/int64(group.PhaseCounts[PhaseDownloading]), 1)
		downloadTime = time.Duration(min(remainingBytes/totalRate+1, maxSeconds)) * time.Second
	}
	if len(getKeys) == 0 && (totalRate > 0 || remainingBytes == 0) && group.PhaseCounts[PhaseHalted] == 0 {
		hookCount, hookDuration := group.estimateHooks()
		group.TimeRemaining = downloadTime + (time.Duration(hookCount) * hookDuration).Round(time.Second)
		group.IsTimeLowerBound = hookCount > 0 && hookDuration == 0
	}
	return group
}

// estimateHooks returns how many hooks a rack has yet to run one after another, and the median duration of its last ones.
func (g *Group) estimateHooks() (count int, duration time.Duration) {
	members := g.ListServers(func(server *Node) bool { return server.local.MaxReloadPercent > 0 })
	var durations []time.Duration
	waitingCount := 0
	for _, member := range members {
		if member.local.HookDuration > 0 {
			durations = append(durations, member.local.HookDuration)
		}
		if member.isSelected && (member.Phase == PhaseDownloading || member.Phase == PhaseActivating) {
			waitingCount++
		}
	}
	if waitingCount == 0 {
		return 0, 0
	}
	if slices.Sort(durations); len(durations) > 0 {
		duration = durations[len(durations)/2]
	}
	percent := members[0].local.MaxReloadPercent
	if g.PhaseCounts[PhaseActive] == 0 && percent < 100 { // slow start
		count, waitingCount = 1, waitingCount-1
	}
	slotCount := max(len(members)*percent/100, 1)
	return count + (waitingCount+slotCount-1)/slotCount, duration
}

// ListRacks returns the racks of every site of the fleet.
func (g *Group) ListRacks() (racks []*Group) {
	for _, site := range g.Children {
		racks = append(racks, site.Children...)
	}
	return racks
}

// ListServers returns the servers that satisfy isMatch.
func (g *Group) ListServers(isMatch func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(g.Servers), func(server *Node) bool { return !isMatch(server) })
}

func (g *Group) listReachable(isMatch func(*Node) bool) []*Node {
	return g.ListServers(func(server *Node) bool { return server.Source.IsReachable && isMatch(server) })
}

// GetFraction returns the verified share of the release, from 0 to 1.
func (g *Group) GetFraction() float64 { return computeFraction(g.VerifiedBytes, g.TotalBytes) }

// ActiveRelease names the servers that run one release.
type ActiveRelease struct {
	Name        string // empty before the first activation
	ServerNames []string
}

// ListActiveReleases returns the releases that the servers run, by name.
func (g *Group) ListActiveReleases() (releases []ActiveRelease) {
	serverNames := map[string][]string{}
	for _, server := range g.Servers {
		serverNames[server.ActiveRelease] = append(serverNames[server.ActiveRelease], server.Name)
	}
	for _, name := range slices.Sorted(maps.Keys(serverNames)) {
		releases = append(releases, ActiveRelease{Name: name, ServerNames: serverNames[name]})
	}
	return releases
}

// ListNames returns the names of nodes in ascending order. It is never nil.
func ListNames(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.Name
	}
	slices.Sort(names)
	return names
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
