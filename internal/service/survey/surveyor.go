package survey

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/locality"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/survey/surveypb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	// A change of the membership waits for minSettleDelay, and settleDelayPerMember for each member, so that joins are surveyed together.
	minSettleDelay       = 200 * time.Millisecond
	settleDelayPerMember = time.Millisecond
	maxSettleCount       = 4
	// standbyInterval is how often an origin that does not survey checks whether it should.
	standbyInterval = 30 * time.Second
	// resultLifetime is the age at which a survey starts again, to notice changed cabling.
	resultLifetime = 24 * time.Hour
	// callTimeout bounds a call to a member, which may run a probe.
	callTimeout = probeTimeout + time.Second

	maxCallCount = 256
	// maxPooledMemberCount is the largest fleet to which the surveyor keeps idle connections between rounds.
	maxPooledMemberCount = 256

	// A placement that does not show in the membership is sent again after minResendDelay, and then twice as late each time.
	minResendDelay = 2 * time.Second
	maxResendDelay = 10 * time.Minute
)

// A delivery is the latest placement that was sent to a member.
type delivery struct {
	placement topology.Placement
	delay     time.Duration
	resendAt  time.Time
}

// A surveyor is the state of Service.Run.
type surveyor struct {
	*Service

	unpooledDialer *transport.Dialer
	survey         *locality.Survey
	expiresAt      time.Time
	deliveries     map[string]delivery
}

// Run surveys the fleet until ctx ends, while this node is the first origin by name that answers. It returns at once on an agent.
func (s *Service) Run(ctx context.Context) {
	state := &surveyor{Service: s, unpooledDialer: s.config.Dialer.WithLowPriority(), deliveries: map[string]delivery{}}
	for s.config.Self.IsOrigin && ctx.Err() == nil {
		if s.waitForJoins(ctx); s.config.IsPaused() || state.standBy(ctx) {
			wakeup.Sleep(ctx, standbyInterval)
			continue
		}
		timer := time.NewTimer(time.Until(state.runRounds(ctx)))
		select {
		case <-timer.C:
		case <-s.fleetChanged:
		case <-ctx.Done():
		}
		timer.Stop()
	}
}

// waitForJoins returns once the fleet has stopped growing, or after maxSettleCount delays.
func (s *Service) waitForJoins(ctx context.Context) {
	for range maxSettleCount {
		memberCount := len(s.config.GetFleet().ListMembers())
		if wakeup.Sleep(ctx, minSettleDelay+settleDelayPerMember*time.Duration(memberCount)); len(s.config.GetFleet().ListMembers()) <= memberCount {
			return
		}
	}
}

// standBy reports whether an earlier origin answers, and then withdraws this one's results.
func (s *surveyor) standBy(ctx context.Context) bool {
	hasSurveyor := slices.ContainsFunc(s.config.GetFleet().ListOrigins(), func(origin topology.Member) bool {
		request := &surveypb.ProbeRequest{Recipient: origin.Name}
		return origin.Name < s.config.Self.Name && s.callMember(ctx, origin, probePath, request, &surveypb.ProbeResponse{}) == nil
	})
	if hasSurveyor {
		s.survey = nil
		s.sendPlacement(ctx, s.config.Self, topology.Placement{Location: s.GetPlacement().Location})
	}
	return hasSurveyor
}

// runRounds measures and places the members until nothing is due, and returns when something will be.
func (s *surveyor) runRounds(ctx context.Context) time.Time {
	if s.survey == nil || time.Now().After(s.expiresAt) {
		s.survey, s.expiresAt = locality.NewSurvey(), time.Now().Add(resultLifetime)
	}
	fleet, dueAt, refreshCount := s.config.GetFleet(), s.expiresAt, 0
	for ctx.Err() == nil {
		// Later members wait for the next call, so that continuous joins do not postpone every result.
		if newest := s.config.GetFleet(); len(newest.ListMembers()) > len(fleet.ListMembers()) && refreshCount < maxSettleCount {
			fleet, refreshCount = newest, refreshCount+1
		}
		plan := s.planRound(fleet)
		if plan.Locations != nil {
			dueAt = selectEarlier(s.expiresAt, s.sendPlacements(ctx, plan))
		}
		if s.config.IsPaused() {
			return time.Now()
		}
		if !plan.HasWork() {
			return selectEarlier(dueAt, plan.DueAt)
		}
		s.runRound(ctx, plan)
		if plan.Locations != nil {
			return time.Now()
		}
	}
	return dueAt
}

func (s *surveyor) planRound(fleet *topology.Fleet) locality.Plan {
	if !s.config.TrustsLabels {
		return s.survey.Plan(time.Now(), fleet)
	}
	locations := map[string]topology.Location{}
	for _, member := range fleet.ListMembers() {
		locations[member.Name] = topology.Location{}
	}
	return locality.Plan{Locations: locations}
}

// selectEarlier ignores other if it is zero.
func selectEarlier(dueAt, other time.Time) time.Time {
	if !other.IsZero() && other.Before(dueAt) {
		return other
	}
	return dueAt
}

// sendPlacements sends the placements that the membership lacks, and returns when to check them, or zero.
func (s *surveyor) sendPlacements(ctx context.Context, plan locality.Plan) (checkAt time.Time) {
	fleet, now := s.config.GetFleet(), time.Now()
	maps.DeleteFunc(s.deliveries, func(_ string, sent delivery) bool { return now.Sub(sent.resendAt) > maxResendDelay })
	var calls errgroup.Group
	calls.SetLimit(maxCallCount)
	for _, member := range fleet.ListMembers() {
		placement := member.Measured
		if location, isMeasured := plan.Locations[member.Name]; isMeasured {
			placement.Location = location
		}
		if member.Name == s.config.Self.Name {
			placement.SiteLinks = plan.SiteLinks
		}
		if placement == member.Measured {
			continue
		}
		sent := s.deliveries[member.Name]
		if sent.placement != placement {
			sent = delivery{placement: placement}
		}
		if !now.Before(sent.resendAt) {
			sent.delay = min(max(2*sent.delay, minResendDelay), maxResendDelay)
			sent.resendAt = now.Add(sent.delay)
			s.deliveries[member.Name] = sent
			calls.Go(func() error {
				s.sendPlacement(ctx, member, placement)
				return nil
			})
		}
		checkAt = selectEarlier(sent.resendAt, checkAt)
	}
	_ = calls.Wait() // No call returns an error.
	return checkAt
}

func (s *surveyor) sendPlacement(ctx context.Context, member topology.Member, placement topology.Placement) {
	var err error
	if request := encodePlacement(member, placement); member.Name == s.config.Self.Name {
		_, err = s.handlePlacement(ctx, request)
	} else {
		err = s.callMember(ctx, member, placementPath, request, &surveypb.PlacementResponse{})
	}
	if err != nil {
		s.config.Logger.Debug("placement not delivered", "node_name", member.Name, "error", err)
	}
}

func (s *surveyor) callMember(ctx context.Context, member topology.Member, path string, request, response proto.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	dialer := s.config.Dialer
	if len(s.config.GetFleet().ListMembers()) > maxPooledMemberCount {
		dialer = s.unpooledDialer
	}
	return dialer.Call(ctx, member.Address, path, request, response, maxMessageSize)
}
