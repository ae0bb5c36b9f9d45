package activation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/activation/activationpb"
	"rackswarm/internal/support/wakeup"
)

const (
	// queryTimeout is how long a rack mate may take to answer before it counts as down.
	queryTimeout     = 2 * time.Second
	waitPollInterval = 200 * time.Millisecond
	// slowStartPollInterval is longer, because each poll asks the whole rack.
	slowStartPollInterval = time.Second
	haltedPollInterval    = 2 * time.Second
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
//
// Slow start: until the hook has succeeded for a release somewhere in the rack,
// the whole rack is one lane.
type Lane struct {
	config LaneConfig

	mutex      sync.Mutex
	isClaiming bool
	lastResult hookResult
	waitReason string
}

// hookResult is the outcome of the hook for the release at position.
type hookResult struct {
	position  record.Position
	isSuccess bool
}

// mateAnswers holds the names of mates, in ascending order, by their answer.
type mateAnswers struct {
	claimants, failures, successes []string
}

// NewLane returns a lane that this server does not claim.
func NewLane(config LaneConfig) *Lane { return &Lane{config: config} }

// HandleRequest answers a rack mate.
func (l *Lane) HandleRequest(_ context.Context, request *activationpb.ReloadRequest) (*activationpb.ReloadResponse, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasResult := request.GetPosition() != nil && l.lastResult.position == record.DecodePosition(request.GetPosition())
	return &activationpb.ReloadResponse{
		IsClaimingLane:   l.isClaiming,
		HasHookFailed:    hasResult && !l.lastResult.isSuccess,
		HasHookSucceeded: hasResult && l.lastResult.isSuccess,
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
	isSlowStart := position != nil && l.config.MaxHookFailures > 0 && l.config.MaxReloadPercent < 100
	for ctx.Err() == nil {
		reason, retryDelay := "", haltedPollInterval
		if isSlowStart {
			isSlowStart, reason = l.checkSlowStart(ctx, request)
		}
		if reason == "" {
			reason, retryDelay = l.tryAcquire(ctx, request, isSlowStart)
		}
		if reason == "" && ctx.Err() == nil {
			return nil
		}
		l.setWaitReason(reason)
		wakeup.Sleep(ctx, retryDelay)
	}
	l.release()
	return ctx.Err()
}

// checkSlowStart asks the rack without claiming, so that halted servers do not block each other.
func (l *Lane) checkSlowStart(ctx context.Context, request *activationpb.ReloadRequest) (isSlowStart bool, haltReason string) {
	rackMates, _ := l.listMates()
	answers := l.queryMates(ctx, rackMates, request)
	if len(answers.successes) > 0 {
		return false, ""
	}
	return true, l.haltIfFailing(answers.failures)
}

// haltIfFailing drops the claim and returns a reason if failures, which covers the rack, reaches the limit.
func (l *Lane) haltIfFailing(failures []string) (reason string) {
	if len(failures) < l.config.MaxHookFailures {
		return ""
	}
	l.release()
	return "rolling activation halted: the activation hook failed on " + strings.Join(failures, ", ")
}

// tryAcquire returns an empty reason if this server holds the lane.
func (l *Lane) tryAcquire(ctx context.Context, request *activationpb.ReloadRequest, isSlowStart bool) (reason string, retryDelay time.Duration) {
	rackMates, laneMates := l.listMates()
	pollInterval := waitPollInterval
	if isSlowStart && len(laneMates) < len(rackMates) {
		laneMates, pollInterval = rackMates, slowStartPollInterval
	}
	// A server claims only after it has seen no claim with a lower name.
	// Otherwise the retries of higher names could starve the lowest.
	lowerMates := slices.DeleteFunc(slices.Clone(laneMates), func(mate topology.Member) bool { return mate.Name > l.config.Self.Name })
	answers := l.queryMates(ctx, lowerMates, request)
	if len(answers.claimants) == 0 {
		l.setClaiming(true)
		answers = l.queryMates(ctx, laneMates, request)
	}
	if len(answers.claimants) > 0 {
		// The lowest name keeps its claim while it waits, and the others yield to it.
		l.setClaiming(answers.claimants[0] > l.config.Self.Name)
		return fmt.Sprintf("rolling activation: waiting for %s to reload", answers.claimants[0]), pollInterval
	}
	if len(answers.failures) == 0 || l.config.MaxHookFailures == 0 {
		return "", 0
	}
	return l.haltIfFailing(l.queryMates(ctx, rackMates, request).failures), haltedPollInterval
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

// queryMates omits the mates that do not answer within queryTimeout.
func (l *Lane) queryMates(ctx context.Context, mates []topology.Member, request *activationpb.ReloadRequest) (answers mateAnswers) {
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
			answers.claimants = append(answers.claimants, mates[index].Name)
		}
		if response.GetHasHookFailed() {
			answers.failures = append(answers.failures, mates[index].Name)
		}
		if response.GetHasHookSucceeded() {
			answers.successes = append(answers.successes, mates[index].Name)
		}
	}
	return answers
}

func (l *Lane) release() { l.setClaiming(false) }

// reportResult must precede release, so that the next server of the lane sees the result.
func (l *Lane) reportResult(result hookResult) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastResult = result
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
