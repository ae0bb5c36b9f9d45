package agentstate

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// testServer drives a Machine that holds every release. It describes an action as "KIND RELEASE".
type testServer struct {
	Machine

	inputs           Inputs
	channel          record.Channel
	failingActions   []string
	fallbackPosition record.Position // replaces that of each grant
}

// newTestServer returns a server with an activation hook, which has activated v1.
func newTestServer(config Config) *testServer {
	config.Self, config.HasActivationHook, config.RetainedCount, config.HealthFailureThreshold = topology.Member{Name: "self"}, true, 3, 2
	s := &testServer{Machine: Start(config, State{}, manifest.Digest{}), inputs: Inputs{IsCaughtUp: true, HasController: true}}
	s.publishRelease("v1")
	s.runActions()
	return s
}

func (s *testServer) advancePosition() record.Position {
	s.inputs.Fleet.Position.Sequence++
	return s.inputs.Fleet.Position
}

func (s *testServer) addRelease(name string) *record.Release {
	release := &record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), Position: s.advancePosition()}
	s.inputs.VerifiedIDs = append(s.inputs.VerifiedIDs, release.GetID())
	return release
}

// publishRelease records the replaced rollout as good.
func (s *testServer) publishRelease(name string) *record.Release {
	if active := s.channel.Active; active != nil {
		if s.channel.AddPastRollout(record.PastRollout{Release: *active, IsGood: true}); active.IsRollback {
			s.channel.ReplacedRollback = active
		}
	}
	s.channel.Active = s.addRelease(name)
	return s.channel.Active
}

func (s *testServer) publishRollback(name string) { s.publishRelease(name).IsRollback = true }

func (s *testServer) stageOnSelf(name string) {
	s.channel.Staged, s.channel.Canaries = s.addRelease(name), []record.Selector{{Server: "self"}}
}

func (s *testServer) getInputs() Inputs {
	s.inputs.Fleet.Channels = map[string]record.Channel{"": s.channel}
	return s.inputs
}

func (s *testServer) getReport() fleetstatus.ChannelReport {
	return s.Evaluate(s.getInputs()).GetReport()
}

// startAction returns "" for ActionNone.
func (s *testServer) startAction() string {
	action := s.Decide(s.getInputs())
	if action.Release == (Release{}) {
		return string(action.Kind)
	}
	return string(action.Kind) + " " + action.Release.Name
}

// startGrantedAction grants the awaited position for one decision, with the last good release as its fallback.
func (s *testServer) startGrantedAction() string {
	report := s.getReport()
	s.inputs.Assignment.Grant = rollout.Grant{Position: report.AwaitedPosition, FallbackPosition: cmp.Or(s.fallbackPosition, report.LastGoodPosition)}
	defer func() { s.inputs.Assignment.Grant = rollout.Grant{} }()
	return s.startAction()
}

// runActionsUntil returns the actions that precede runningAction, which it leaves unfinished.
func (s *testServer) runActionsUntil(runningAction string) (actions []string) {
	for action := s.startGrantedAction(); action != runningAction; action = s.startGrantedAction() {
		if actions = append(actions, action); action == "" || len(actions) > 20 {
			panic(actions)
		}
		var result Result
		if slices.Contains(s.failingActions, action) {
			result.FailureCause = "exit status 1"
		}
		s.FinishAction(result)
	}
	return actions
}

func (s *testServer) runActions() []string { return s.runActionsUntil("") }

func (s *testServer) restartProcess() { s.Machine = Start(s.config, s.State, s.linkedID) }

func (s *testServer) retryHooks() { s.channel.HookRetryPosition = s.advancePosition() }

// declareCrash is the controller's reaction to a new boot ID during the hook of Current.
func (s *testServer) declareCrash() {
	s.inputs.Assignment.Failure = rollout.DeclaredFailure{Position: s.Current.Position, RecordPosition: s.inputs.Fleet.Position, Cause: "the host has crashed"}
}

func (s *testServer) restoreBackup(backup Machine) {
	s.Machine = Start(s.config, backup.State, backup.linkedID)
}
