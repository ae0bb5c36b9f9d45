package fleetstatus

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// Plan is the progress of a record.Plan.
type Plan struct {
	// Steps include the last, which has every server.
	Steps []PlanStep `json:"steps"`
	// StepNumber is that of the current step, counted from 1.
	StepNumber  int     `json:"step_number"`
	IsBaking    bool    `json:"is_baking"`
	BakeSeconds float64 `json:"bake_seconds"`
	// ProgressTimeoutSeconds is 0 if the plan waits indefinitely for a silent server.
	ProgressTimeoutSeconds float64 `json:"progress_timeout_seconds"`
	// FallbackRelease is empty if no earlier release is known to be good.
	FallbackRelease string `json:"fallback_release"`
	RollsBack       bool   `json:"rolls_back"`
	// LacksServers is set while the current step cannot finish, because too many of its servers are absent, cordoned, removed or on a later release.
	LacksServers bool `json:"lacks_servers"`
	// LaterRelease is set if the step cannot finish since most of its servers run that release, or have failed on it.
	LaterRelease string `json:"-"`

	hasReachableServer bool
	// silentNames are the absent servers that have a grant for the release, or have loaded it.
	silentNames []string
}

// PlanStep is one step of a Plan.
type PlanStep struct {
	Selectors string `json:"selectors"`
	// ServerCount omits the cordoned servers, and those of earlier steps.
	ServerCount int `json:"server_count"`
}

// DescribePlan returns the progress of plan, which need not be in the record of s.
func (s *Snapshot) DescribePlan(channelName string, plan *record.Plan) *Plan {
	described := &Plan{StepNumber: 1, BakeSeconds: plan.BakeDuration.Seconds(), ProgressTimeoutSeconds: plan.ProgressTimeout.Seconds(),
		FallbackRelease: getReleaseName(plan.Fallback), RollsBack: plan.RollsBack && plan.Fallback != nil}
	for _, step := range plan.Steps {
		described.Steps = append(described.Steps, PlanStep{Selectors: describeSelectors(step)})
	}
	described.Steps = append(described.Steps, PlanStep{Selectors: "all"})
	for _, server := range s.ListServers(channelName) {
		if !s.State.IsCordoned(server.Name) {
			described.Steps[plan.FindStepIndex(server.Member)].ServerCount++
		}
	}
	state := cmp.Or(s.Controller.Channels[channelName].FindRollout(plan.ReleasePosition), &rollout.Rollout{})
	described.StepNumber = min(max(state.StepIndex, 0), len(plan.Steps)) + 1
	for _, server := range s.ListServers(channelName) {
		if phase := state.GetEntry(server.Name).Phase; (phase == rollout.PhaseGranted || phase == rollout.PhaseLoaded) && s.IsAbsent(server) && !s.State.IsCordoned(server.Name) {
			described.silentNames = append(described.silentNames, server.Name)
		}
	}
	servers := slices.DeleteFunc(s.ListServers(channelName), func(server *NodeStatus) bool {
		return s.State.IsCordoned(server.Name) || !plan.IsInStep(server.Member, described.StepNumber-1)
	})
	described.hasReachableServer = slices.ContainsFunc(servers, func(server *NodeStatus) bool { return !s.IsAbsent(server) })
	described.LacksServers = !described.hasReachableServer || state.MissingCount > 0
	if described.IsBaking = state.IsBaking && !described.LacksServers; state.MissingCount > 0 {
		described.LaterRelease = findLaterRelease(servers, channelName, plan.ReleasePosition)
	}
	return described
}

// findLaterRelease returns the name of a release above position if most of servers have loaded one or have failed on one, or "".
func findLaterRelease(servers []*NodeStatus, channelName string, position record.Position) (name string) {
	laterCount := 0
	for _, server := range servers {
		switch report := cmp.Or(server.Report.FindChannel(channelName), &ChannelReport{}).ToControllerReport(); {
		case report.FailedPosition.Compare(position) > 0:
			name, laterCount = report.FailedName, laterCount+1
		case report.IsLoaded && report.RunningPosition.Compare(position) > 0:
			name, laterCount = report.RunningName, laterCount+1
		}
	}
	if 2*laterCount <= len(servers) {
		return ""
	}
	return name
}

// describeShortage returns why the step of a plan that LacksServers cannot finish, and what ends that.
func (p *Plan) describeShortage() string {
	switch {
	case p.LaterRelease != "":
		return p.DescribeProgress() + "; activate that release if it works, publish a fix, or run rollback"
	case p.hasReachableServer:
		return p.DescribeProgress() + "; start the others or cordon them, or run retry-hook or activate --skip-steps"
	default:
		return p.DescribeStep() + " has no reachable server; start one, or run rollback and deploy with other steps"
	}
}

// DescribeStep returns the current step, such as "step 2 of 4 (ams/r1)".
func (p *Plan) DescribeStep() string {
	return fmt.Sprintf("step %d of %d (%s)", p.StepNumber, len(p.Steps), p.Steps[p.StepNumber-1].Selectors)
}

// DescribeProgress returns the current step and its activity.
func (p *Plan) DescribeProgress() string { return p.DescribeStep() + " " + p.describeActivity() }

func (p *Plan) describeActivity() string {
	if len(p.silentNames) > 0 {
		return p.describeState() + " (silent: " + JoinNames(p.silentNames, maxNameCount) + ")"
	}
	return p.describeState()
}

func (p *Plan) describeState() string {
	switch {
	case p.LaterRelease != "":
		return "cannot finish, since most of its servers run the later release " + p.LaterRelease
	case p.LacksServers && p.hasReachableServer:
		return "has the release on too few of its servers"
	case p.LacksServers:
		return "has no reachable, uncordoned server"
	case p.IsBaking:
		return "is baking until its servers have been healthy for " + p.GetBakeDuration().String()
	default:
		return "is activating"
	}
}

// GetBakeDuration returns BakeSeconds.
func (p *Plan) GetBakeDuration() time.Duration {
	return time.Duration(p.BakeSeconds * float64(time.Second)).Round(time.Millisecond)
}

// DescribeFailurePolicy returns what follows a failure.
func (p *Plan) DescribeFailurePolicy() string {
	if p.RollsBack {
		return "a failure rolls back to release " + p.FallbackRelease
	}
	return "a failure halts the rollout"
}

// FindRolledBackRelease returns the release whose failed plan has started rollback, which is nil or a release of channel. It is nil for any other.
func FindRolledBackRelease(channel record.Channel, rollback *record.Release) *record.Release {
	for _, past := range listPointers(channel.PastRollouts) {
		if rollback != nil && rollback.IsRollback && rollback.Position == past.Release.Position.GetPlanRollbackPosition() {
			return &past.Release
		}
	}
	return nil
}
