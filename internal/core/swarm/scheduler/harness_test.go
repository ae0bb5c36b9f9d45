package scheduler

import (
	"slices"
	"strings"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

const (
	testContent    = 7
	testPieceCount = 200
	testPieceBytes = 64 << 10
	// tickInterval is the delay of a message and the period of each member's reports.
	tickInterval = 10 * time.Millisecond
)

// A testMember executes leases and reports. Members do not trade within their
// racks, so each piece that they gain is the scheduler's doing.
type testMember struct {
	topology.Member

	held          *bitset.BitSet
	running       []grant
	report        *swarmpb.Report // the next one
	needsSnapshot bool
	isStopped     bool // it neither reports nor transfers
	isStalling    bool // it reports, but its uploads never finish
}

// A grant is a lease as its importer received it.
type grant struct {
	importer, source *testMember
	piece            uint
	issuedAt         time.Time
}

// A testFleet runs one Scheduler per site in virtual time.
type testFleet struct {
	*topology.Fleet

	now          time.Time
	transferTime time.Duration // of each lease
	members      map[string]*testMember
	schedulers   map[string]*Scheduler // by site
	deliveries   []func()
	grants       []grant
}

// startFleet locates each node by its name: "a1-x" is in rack 1 of site a, and
// "a-origin" is an origin at that site's core. An origin holds every piece.
func startFleet(limits Limits, links []topology.SiteLink, names ...string) *testFleet {
	f := &testFleet{
		now: time.Unix(1_000_000, 0), transferTime: 50 * time.Millisecond,
		members: map[string]*testMember{}, schedulers: map[string]*Scheduler{},
	}
	var nodes []topology.Member
	for _, name := range names {
		location, role, _ := strings.Cut(name, "-")
		node := topology.Member{Name: name, Location: topology.Location{Site: location[:1], Rack: location[1:]}, IsOrigin: role == "origin"}
		f.members[name] = &testMember{Member: node, held: bitset.New(testPieceCount), report: &swarmpb.Report{}, needsSnapshot: true}
		if nodes = append(nodes, node); node.IsOrigin {
			f.members[name].held.SetAll()
		}
	}
	f.Fleet = topology.NewFleet(nodes, links)
	for _, site := range f.Sites() {
		f.startScheduler(site, limits)
	}
	return f
}

func (f *testFleet) startScheduler(site string, limits Limits) {
	self := f.ListRackMembers(f.ListRacks(site)[0])[0]
	f.schedulers[site] = New(f.now, Config{Self: self, Fleet: f.Fleet, Limits: limits, Send: func(peer string, message *swarmpb.Message) {
		f.deliveries = append(f.deliveries, func() { f.deliverMessage(self, f.members[peer], message) })
	}})
}

func (f *testFleet) deliverMessage(sender topology.Member, receiver *testMember, message *swarmpb.Message) {
	if message.GetQuery() != nil {
		f.schedulers[sender.Site].HandleRedirect(f.now, receiver.Name, f.schedulers[receiver.Site].Self.Name)
	} else if update := message.GetSiteUpdate(); update != nil {
		f.schedulers[receiver.Site].HandleSiteUpdate(f.now, sender.Name, update)
	}
	directive := message.GetDirective()
	receiver.needsSnapshot = receiver.needsSnapshot || directive.GetNeedsSnapshot()
	for _, cancelled := range directive.GetCancelledLeases() {
		receiver.running = slices.DeleteFunc(receiver.running, func(g grant) bool { return g.piece == uint(cancelled.GetPiece()) })
	}
	for _, l := range directive.GetLeases() {
		g := grant{importer: receiver, source: f.members[l.GetSource()], piece: uint(l.GetPiece()), issuedAt: f.now}
		receiver.running, f.grants = append(receiver.running, g), append(f.grants, g)
	}
}

// buildReport completes the transfers that are due, and returns m's report.
func (m *testMember) buildReport(now time.Time, transferTime time.Duration) *swarmpb.Report {
	report, added := m.report, bitset.New(testPieceCount)
	m.running = slices.DeleteFunc(m.running, func(g grant) bool {
		isStored := now.Sub(g.issuedAt) >= transferTime && !g.source.isStopped && !g.source.isStalling && g.source.held.Test(g.piece)
		if isStored {
			added.Set(g.piece)
			report.Results = append(report.Results, &swarmpb.Result{Content: testContent, Piece: uint32(g.piece), Source: g.source.Name, WireBytes: testPieceBytes})
		}
		return isStored
	})
	m.held.InPlaceUnion(added)
	if m.needsSnapshot {
		added = m.held
		for _, g := range m.running {
			report.Leases = append(report.Leases, &swarmpb.Lease{Content: testContent, Piece: uint32(g.piece), Source: g.source.Name})
		}
	}
	report.IntervalMs = toMilliseconds(tickInterval)
	report.Have = &swarmpb.Have{IsSnapshot: m.needsSnapshot, Holdings: []*swarmpb.Holdings{{
		Content: testContent, Runs: pieceset.Encode(added.EachSet()),
		PieceCount: testPieceCount, SizeBytes: testPieceCount * testPieceBytes, IsDownloading: true,
	}}}
	m.report, m.needsSnapshot = &swarmpb.Report{}, false
	return report
}

func (f *testFleet) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		f.now = f.now.Add(tickInterval)
		deliveries := f.deliveries
		f.deliveries = nil
		for _, deliver := range deliveries {
			deliver()
		}
		for _, node := range f.Members() {
			if m := f.members[node.Name]; !m.isStopped {
				f.schedulers[m.Site].HandleReport(f.now, m.Name, m.buildReport(f.now, f.transferTime))
			}
		}
		for _, site := range f.Sites() {
			f.schedulers[site].Advance(f.now)
		}
	}
}

func (f *testFleet) countGrants(isCounted func(grant) bool) (grantCount int) {
	for _, g := range f.grants {
		if isCounted(g) {
			grantCount++
		}
	}
	return grantCount
}

// countPieces returns how many different pieces the named members hold.
func (f *testFleet) countPieces(names ...string) int {
	union := bitset.New(testPieceCount)
	for _, name := range names {
		union.InPlaceUnion(f.members[name].held)
	}
	return int(union.Count())
}
