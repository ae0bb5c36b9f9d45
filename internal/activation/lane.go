package activation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/activation/activationpb"
	"rackswarm/internal/record"
	"rackswarm/internal/topology"
)

const (
	// queryTimeout is how long a rack mate may take to answer before it counts as down.
	queryTimeout       = 2 * time.Second
	waitPollInterval   = 200 * time.Millisecond
	haltedPollInterval = 2 * time.Second
)

// LaneConfig configures a Lane.
type LaneConfig struct {
	Self topology.Member
	// MaxReloadPercent bounds the share of a rack that runs its hook at once.
	// One server per rack is always allowed.
	MaxReloadPercent int
	// MaxHookFailures is the number of failed hooks in a rack that halts the
	// activation of a release there. Zero never halts.
	MaxHookFailures int
	// GetFleet returns the current membership, which contains Self.
	GetFleet func() *topology.Fleet
	// QueryMate calls Lane.HandleRequest on a rack mate.
	QueryMate func(ctx context.Context, address string, request *activationpb.ReloadRequest) (*activationpb.ReloadResponse, error)
	// OnChange is called, without locks held, after the wait reason has changed.
	OnChange func()
}

// Lane implements rolling activation. The servers of a rack, ordered by name,
// are dealt into as many lanes as may reload at once, and the servers of one
// lane exclude each other with the one-bit algorithm of Burns and Lamport. A
// mate that does not answer counts as having its bit clear, so it blocks nobody.
type Lane struct {
	config LaneConfig

	mutex          sync.Mutex
	isClaiming     bool
	failedPosition record.Position // of the last release whose hook failed here
	waitReason     string
}

// NewLane returns a lane that this server does not claim.
func NewLane(config LaneConfig) *Lane { return &Lane{config: config} }

// HandleRequest answers a rack mate.
func (l *Lane) HandleRequest(_ context.Context, request *activationpb.ReloadRequest) (*activationpb.ReloadResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &activationpb.ReloadResponse{
		IsClaimingLane: l.isClaiming,
		HasHookFailed:  request.GetPosition() != nil && l.failedPosition == record.DecodePosition(request.GetPosition()),
	}, nil
}

// GetWaitReason returns why this server waits for its turn, or "".
func (l *Lane) GetWaitReason() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.waitReason
}

// acquire returns nil once this server may run its hook. position identifies
// the release that it will switch to, and is nil if it has switched already.
func (l *Lane) acquire(ctx context.Context, position *record.Position) error {
	defer l.setWaitReason("")
	request := new(activationpb.ReloadRequest)
	if position != nil {
		request.Position = record.EncodePosition(*position)
	}
	for ctx.Err() == nil {
		reason, retryDelay := l.tryAcquire(ctx, request)
		if reason == "" && ctx.Err() == nil {
			return nil
		}
		l.setWaitReason(reason)
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
		}
	}
	l.release()
	return ctx.Err()
}

// tryAcquire returns an empty reason if this server holds the lane.
func (l *Lane) tryAcquire(ctx context.Context, request *activationpb.ReloadRequest) (reason string, retryDelay time.Duration) {
	rackMates, laneMates := l.listMates()
	// A server claims only after it has seen no claim with a lower name.
	// Otherwise the retries of higher names could starve the lowest.
	lowerMates := slices.DeleteFunc(slices.Clone(laneMates), func(mate topology.Member) bool { return mate.Name > l.config.Self.Name })
	claimants, failures := l.queryMates(ctx, lowerMates, request)
	if len(claimants) == 0 {
		l.setClaiming(true)
		claimants, failures = l.queryMates(ctx, laneMates, request)
	}
	if len(claimants) > 0 {
		// The lowest name keeps its claim while it waits, and the others yield to it.
		l.setClaiming(claimants[0] > l.config.Self.Name)
		return fmt.Sprintf("rolling activation: waiting for %s to reload", claimants[0]), waitPollInterval
	}
	if len(failures) == 0 || l.config.MaxHookFailures == 0 {
		return "", 0
	}
	if _, failures = l.queryMates(ctx, rackMates, request); len(failures) < l.config.MaxHookFailures {
		return "", 0
	}
	l.release()
	return "rolling activation halted: the activation hook failed on " + strings.Join(failures, ", "), haltedPollInterval
}

// listMates returns the other agents of the rack and of the lane, ordered by name.
func (l *Lane) listMates() (rackMates, laneMates []topology.Member) {
	self := l.config.Self
	agents := slices.DeleteFunc(slices.Clone(l.config.GetFleet().ListRackMembers(self.Location)),
		func(member topology.Member) bool { return member.IsOrigin })
	laneCount := max(1, len(agents)*l.config.MaxReloadPercent/100)
	selfIndex := slices.IndexFunc(agents, func(member topology.Member) bool { return member.Name == self.Name })
	for index, member := range agents {
		if index == selfIndex {
			continue
		}
		rackMates = append(rackMates, member)
		if index%laneCount == selfIndex%laneCount {
			laneMates = append(laneMates, member)
		}
	}
	return rackMates, laneMates
}

// queryMates returns the names, in the order of mates, of those that claim
// their lane and of those whose hook failed.
func (l *Lane) queryMates(ctx context.Context, mates []topology.Member, request *activationpb.ReloadRequest) (claimants, failures []string) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	responses := make([]*activationpb.ReloadResponse, len(mates))
	var queries sync.WaitGroup
	for index, mate := range mates {
		queries.Go(func() {
			if response, err := l.config.QueryMate(ctx, mate.Address, request); err == nil {
				responses[index] = response
			}
		})
	}
	queries.Wait()
	for index, response := range responses {
		if response.GetIsClaimingLane() {
			claimants = append(claimants, mates[index].Name)
		}
		if response.GetHasHookFailed() {
			failures = append(failures, mates[index].Name)
		}
	}
	return claimants, failures
}

func (l *Lane) release() { l.setClaiming(false) }

// reportFailure must precede release, so that the next server of the lane sees the failure.
func (l *Lane) reportFailure(position record.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failedPosition = position
}

func (l *Lane) setClaiming(isClaiming bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClaiming = isClaiming
}

func (l *Lane) setWaitReason(reason string) {
	l.mutex.Lock()
	isChanged := l.waitReason != reason
	l.waitReason = reason
	l.mutex.Unlock()
	if isChanged {
		l.config.OnChange()
	}
}
