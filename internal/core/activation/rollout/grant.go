package rollout

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// In a rack of at least minSoakRackSize, the second half of the servers waits until
// one has been healthy for soakTimePerServer for each, or for maxSoakTime.
const (
	minSoakRackSize   = 10
	soakTimePerServer = 500 * time.Millisecond
	maxSoakTime       = 30 * time.Second
)

// maxGrantCount limits the grants of one pass, and so the size of a log entry.
const maxGrantCount = 2000

// request is a server that may activate a release once its rack has a slot. Servers that
// are to switch together would be one request, with one slot and one result.
type request struct {
	*scope
	server *Server
}

// grantActivations serves the requests of all channels, in the order of compareRequests.
func grantActivations(passes []*pass) {
	var requests []request
	for _, p := range passes {
		requests = append(requests, p.listRequests()...)
	}
	if len(requests) == 0 {
		return
	}
	slices.SortStableFunc(requests, compareRequests)
	racks, ramps, grantCount := measureCapacity(passes), map[rampKey]*ramp{}, 0
	for _, each := range requests {
		if each.needsSlot() {
			key := rampKey{each.rollout, each.server.Location}
			if ramps[key] == nil {
				ramps[key] = each.measureRamp()
			}
			if !ramps[key].admits(each.server) || !racks[each.server.Location].takeSlot(each) {
				continue
			}
			ramps[key].addGrant()
		}
		each.grant()
		if grantCount++; grantCount == maxGrantCount {
			return
		}
	}
}

// compareRequests orders broken servers first, then rollbacks, and then the servers with the oldest release.
func compareRequests(a, b request) int {
	rankRequest := func(each request) int {
		switch {
		case each.server.isBroken():
			return 0
		case each.release != nil && each.release.IsRollback:
			return 1
		default:
			return 2
		}
	}
	return cmp.Or(rankRequest(a)-rankRequest(b), a.server.Report.RunningPosition.Compare(b.server.Report.RunningPosition))
}

func (p *pass) listRequests() (requests []request) {
	scopes := map[*Rollout]*scope{}
	for _, server := range p.servers {
		rollout := p.FindRollout(server.Report.AwaitedPosition)
		if rollout == nil || !server.isReporting() || rollout.Result == ResultRolledBack {
			continue
		}
		if scopes[rollout] == nil {
			scopes[rollout] = p.newScope(rollout)
		}
		if each := (request{scopes[rollout], server}); each.isValid() {
			requests = append(requests, each)
		}
	}
	return requests
}

func (r request) isValid() bool {
	switch phase := r.rollout.Entries[r.server.Name].Phase; {
	case phase == PhaseGranted, phase == PhaseFailed, phase == PhaseFaulted:
		return false
	case r.server.Report.RunningPosition == r.rollout.Position: // It repeats its hook.
		return true
	default:
		return r.permitsRelease(r.server, r.release) || r.mayFinishPinnedRelease(r.server)
	}
}

// permitsRelease reports whether the record and the controller let server switch to release, which may be nil.
// The server chooses among those releases, since only it knows which ones it can obtain.
func (p *pass) permitsRelease(server *Server, release *record.Release) bool {
	if release == nil || p.FindBlock(p.channel, release, server.Member, server.Report) != BlockNone {
		return false
	}
	var others Assignment
	for _, other := range listServerCandidates(p.channel, server.Member, server.Report) {
		if other.Position != release.Position {
			others.BlockedPositions = append(others.BlockedPositions, other.Position)
		}
	}
	return SelectRelease(p.fleet, p.name, server.Member, server.Report, others) != nil
}

// needsSlot is false for a server whose activation takes no capacity from the service.
func (r request) needsSlot() bool {
	isSpare := r.newEntry(r.server).IsExempt || r.fleet.IsCordoned(r.server.Name)
	isRescue := r.server.Report.Health == HealthUnhealthy && r.isTrusted(r.rollout)
	return r.server.Report.HasHooks() && !isSpare && !isRescue
}

func (r request) grant() {
	o := observation{scope: r.scope, server: r.server, entry: r.rollout.Entries[r.server.Name]}
	if o.entry.Cause == "" {
		isRepetition, isLate := o.entry.Phase == PhaseLoaded, o.entry.IsLate
		if o.entry = r.newEntry(r.server); isRepetition {
			o.entry.IsLate = isLate
		}
	}
	o.entry.Phase, o.entry.FallbackPosition = PhaseGranted, r.selectFallback()
	o.storeEntry()
}

// selectFallback returns Grant.FallbackPosition: the server's last good release. If it has none, or a rollback has
// withdrawn that, it is the newest earlier release of the record that the server may activate.
func (r request) selectFallback() record.Position {
	report, position := r.server.Report, r.rollout.Position
	if report.LastGoodName == r.rollout.ReleaseName {
		return record.Position{}
	}
	own := report.LastGoodPosition
	if own.Compare(r.findLoadedPosition(r.channel, r.server.Name, position)) < 0 {
		own = record.Position{} // The disk is older than the service.
	}
	if own != (record.Position{}) && !IsWithdrawn(r.channel, report.LastGoodName, own, position) {
		return own
	}
	for _, release := range []*record.Release{r.channel.Active, GetFallback(r.channel)} {
		isEarlier := release != nil && release.Name != r.rollout.ReleaseName && release.Position.Compare(position) < 0
		if isEarlier && r.isUsableFallback(release) {
			return release.Position
		}
	}
	return own
}

// isUsableFallback is false if release is withheld from the server, or has ever failed there.
func (r request) isUsableFallback(release *record.Release) bool {
	entry := r.FindRollout(release.Position).GetEntry(r.server.Name)
	return entry.Cause == "" && entry.Phase != PhaseExcused && r.FindBlock(r.channel, release, r.server.Member, r.server.Report) == BlockNone
}

type rampKey struct {
	rollout  *Rollout
	location topology.Location
}

// ramp slows the start of an unproven release in one rack, so that a bad one reaches few servers.
type ramp struct {
	// isProven is set once a server of the rack is healthy on the release, and isSoaked after the soak time.
	isProven, isSoaked bool
	// startedCount is the number of servers with an entry, and waitingCount that of the other reachable ones.
	grantCount, startedCount, waitingCount int
	position                               record.Position
}

func (r request) measureRamp() *ramp {
	servers, position := r.racks[r.server.Location], r.rollout.Position
	if r.isTrusted(r.rollout) || getMaxReloadPercent(servers) == 100 || getMaxFailureCount(servers) == 0 {
		return &ramp{isProven: true, isSoaked: true}
	}
	measured := &ramp{position: position, isSoaked: len(servers) < minSoakRackSize}
	soakTime := min(time.Duration(len(servers))*soakTimePerServer, maxSoakTime)
	for _, server := range servers {
		entry := r.rollout.Entries[server.Name]
		if server.isHealthyOn(position) && entry.Cause == "" {
			measured.isProven, measured.isSoaked = true, measured.isSoaked || server.HealthyTime >= soakTime
		}
		switch {
		case r.fleet.IsCordoned(server.Name), entry.IsExempt:
		case entry.Phase == PhaseGranted:
			measured.addGrant()
			measured.waitingCount++
		case entry.Phase != PhaseNone, server.isHealthyOn(position):
			measured.startedCount++
		case server.isReporting():
			measured.waitingCount++
		}
	}
	return measured
}

func (r *ramp) admits(server *Server) bool {
	if !r.isProven {
		return r.grantCount == 0
	}
	isSwitch := server.Report.RunningName != "" && server.Report.RunningPosition != r.position
	return r.isSoaked || !isSwitch || r.startedCount < r.waitingCount
}

func (r *ramp) addGrant() {
	r.grantCount, r.startedCount, r.waitingCount = r.grantCount+1, r.startedCount+1, r.waitingCount-1
}
